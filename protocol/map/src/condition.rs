//! Whether a member is fit for duties, and if not, why.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A member that is quarantined counts as down wherever duties are concerned. It keeps its lease, so that its own
/// programs keep their locks, and go on working as far as the machine allows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    #[default]
    Healthy,
    Quarantined(Ailment),
    /// Healthy again, since this version of the map.
    Recovered(u64),
}

/// What is wrong with a machine that runs, but cannot be relied on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ailment {
    StalledConnections,
    PacketLoss,
    HungDisk,
    FailingDisk,
    CrashLoop,
}

impl Ailment {
    /// Whether it also keeps the node from answering as a client, and from releasing its locks.
    pub fn is_of_link(self) -> bool {
        matches!(self, Ailment::StalledConnections | Ailment::PacketLoss)
    }
}

impl fmt::Display for Ailment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Ailment::StalledConnections => {
                "its TCP connections stall while small datagrams pass (check its firewall and MTU)"
            }
            Ailment::PacketLoss => "its link loses many packets (check its cable and switch port)",
            Ailment::HungDisk => "its disk does not answer",
            Ailment::FailingDisk => "its disk keeps returning errors",
            Ailment::CrashLoop => "it keeps crashing (its own log says why)",
        })
    }
}
