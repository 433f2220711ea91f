//! The kernel's requests, and the rules that keep its caches true.
//!
//! [`Vfs`] has one method for each FUSE request. Any of them may be dropped at any `await`. One that has returned counts
//! as answered, so its reply must reach the kernel, though it may do so at any later time. What this crate needs of
//! Linux is the [`Kernel`] trait, which the simulator models.
//!
//! | File | Mechanism |
//! |---|---|
//! | `ids`, `types`, `error` | The arguments and replies of requests. |
//! | `kernel` | What Linux can be made to do. |
//! | `lapses` | The deadline, at which the keeper empties the kernel's caches. |
//! | `handles` | Open files and directories. |
//! | `names`, `attributes`, `listings`, `files` | The requests. |

mod attributes;
mod error;
mod files;
mod handles;
mod ids;
mod kernel;
mod lapses;
mod listings;
mod locks;
mod names;
mod types;
mod vfs;
mod writes;

pub use error::{Error, Result};
pub use ids::{ErrandId, Fh, Vnode};
pub use kernel::{Abilities, Finished, Kernel, KernelCopy, Protections, SystemCall};
pub use larkfs_fs::{Attr, Caller, Capability, DirEntry, Kind, MappedIds, Name, Seek, Usage, XattrMode};
pub use types::Lookup;
pub use types::{
    AccessMode, AttrChange, AttrReply, EntryReply, NewNode, OpenFlags, OpenHandle, OpenReply, Origin,
    ReadInto, RenameMode, Time,
};
pub use vfs::Vfs;
pub use writes::{AllocateMode, WriteFlags};
