//! A program that is changed loses its privileges.
//!
//! The manager takes them away in the same step as it makes the change. The writer could not do that by itself,
//! because it holds no token, and so may not know that another node has just granted the file a privilege.

use serde::{Deserialize, Serialize};

/// The extended attribute that holds the capabilities with which a program runs.
pub const CAPABILITY_XATTR: &[u8] = b"security.capability";

const SETUID: u16 = 0o4000;
const SETGID: u16 = 0o2000;
const GROUP_MAY_RUN: u16 = 0o0010;

/// Which of a file's privileges a change takes away. Each includes those before it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Revocation {
    /// As for a store to a mapping.
    #[default]
    Nothing,
    /// As for a write by root.
    Capabilities,
    /// Also the setuid bit, and the setgid bit of a file that its group may run.
    Everything,
}

impl Revocation {
    pub fn takes_capabilities(self) -> bool {
        self >= Revocation::Capabilities
    }

    /// What is left of a file's mode.
    pub fn apply_to(self, mode: u16) -> u16 {
        match self {
            Revocation::Nothing | Revocation::Capabilities => mode,
            Revocation::Everything if mode & GROUP_MAY_RUN != 0 => mode & !(SETUID | SETGID),
            Revocation::Everything => mode & !SETUID,
        }
    }
}
