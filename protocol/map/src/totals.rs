//! Sums over all members. Each `write` needs them, and must not take longer in a larger cluster.

use crate::{ClusterMap, LeaseState, Standing};

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Totals {
    /// The capacities of the serving members, whether or not they are up.
    pub configured_bytes: f64,
    pub lease_holders: usize,
}

impl Totals {
    pub(crate) fn of(map: &ClusterMap) -> Totals {
        let serving = map.members.values().filter(|member| member.standing == Standing::Serving);
        Totals {
            configured_bytes: serving.map(|member| member.capacity_bytes as f64).sum(),
            lease_holders: map.members.values().filter(|it| it.lease_state == LeaseState::Live).count(),
        }
    }
}
