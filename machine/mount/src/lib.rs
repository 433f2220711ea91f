//! The mount: FUSE's wire format, and the keeper that holds the device. It only translates. The rules are in
//! [`larkfs_vfs`].
//!
//! | File | Mechanism |
//! |---|---|
//! | `mount`, `attach`, `table` | Mounting, and the kernel's list of mounts. |
//! | `wire`, `readers`, `server` | The way of a request from the kernel to a task, and of its reply back. |
//! | `calls`, `errno` | Each kind of request, as a call of the rules. |
//! | `patience` | When a waiting request is given up. |
//! | `linux` | The system calls by which the rules change the kernel's caches. |

mod attach;
mod calls;
mod errno;
mod error;
mod linux;
mod mount;
mod needs;
mod patience;
mod readers;
mod server;
pub mod table;
mod wire;

pub use error::MountError;
pub use mount::{Logic, Mount};
pub use needs::check_needs;
