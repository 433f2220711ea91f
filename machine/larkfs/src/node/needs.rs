//! The one list of what a node needs of its machine and its options, for a start, for `larkfs restart` and for `larkfs doctor`.
//!
//! No check changes anything, or minds a node that is running. Whatever else can keep a member from starting belongs here, or a
//! restart will end its node.

use anyhow::Result;

use super::{fstab, home, port};
use crate::options::NodeOptions;
use crate::{address, key_file};

pub struct Need {
    /// As the doctor prints it.
    pub subject: &'static str,
    pub check: fn(&NodeOptions) -> Result<()>,
}

pub const ALL: [Need; 7] = [
    Need { subject: "key", check: |it| key_file::read(&it.key_file).map(drop) },
    Need { subject: "data", check: |it| fstab::ensure_disk_is_mounted(&it.data, it.config.as_deref()) },
    Need { subject: "data", check: |it| Ok(home::check(&it.data)?) },
    Need { subject: "address", check: |it| address::ensure_has_port(it.listen) },
    Need { subject: "address", check: |it| port::check_address(it.listen) },
    Need { subject: "http", check: |it| it.http.map_or(Ok(()), port::check_http_address) },
    Need { subject: "kernel", check: |it| Ok(larkfs_mount::check_needs(it.risk_wrong_answers)?) },
];

pub fn ensure_all(options: &NodeOptions) -> Result<()> {
    ALL.iter().try_for_each(|need| (need.check)(options))
}
