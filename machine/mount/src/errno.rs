//! The one place where errors become errnos.

use larkfs_fs::{Error, Refusal};
use rustix::io::Errno;

/// Why a request failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Failure(pub Errno);

pub(crate) type Result<T> = std::result::Result<T, Failure>;

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Failure {
        Failure(errno)
    }
}

impl From<larkfs_vfs::Error> for Failure {
    fn from(error: larkfs_vfs::Error) -> Failure {
        match error {
            larkfs_vfs::Error::Fs(error) => error.into(),
            larkfs_vfs::Error::Unsupported => Failure(Errno::OPNOTSUPP),
            larkfs_vfs::Error::Interrupted => Failure(Errno::INTR),
            larkfs_vfs::Error::OutOfMemory => Failure(Errno::NOMEM),
            larkfs_vfs::Error::TryAgain => Failure(Errno::AGAIN),
            larkfs_vfs::Error::TextBusy => Failure(Errno::TXTBSY),
            larkfs_vfs::Error::OverQuota => Failure(Errno::DQUOT),
            larkfs_vfs::Error::Unusable => Failure(Errno::IO),
        }
    }
}

impl From<larkfs_history::Error> for Failure {
    fn from(error: larkfs_history::Error) -> Failure {
        match error {
            larkfs_history::Error::Refused(refusal) => Error::Refused(refusal).into(),
            larkfs_history::Error::Dropped => Failure(Errno::STALE),
            _ => Failure(Errno::IO),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure(match error {
            Error::Refused(refusal) => match refusal {
                Refusal::NotFound => Errno::NOENT,
                // This makes the kernel walk the path once more.
                Refusal::Stale => Errno::STALE,
                Refusal::Exists => Errno::EXIST,
                Refusal::NotDirectory => Errno::NOTDIR,
                Refusal::IsDirectory => Errno::ISDIR,
                Refusal::NotEmpty => Errno::NOTEMPTY,
                Refusal::NameTooLong => Errno::NAMETOOLONG,
                Refusal::Invalid => Errno::INVAL,
                Refusal::NotPermitted => Errno::PERM,
                Refusal::Denied => Errno::ACCESS,
                Refusal::TooManyLinks => Errno::MLINK,
                Refusal::FileTooLarge => Errno::FBIG,
                Refusal::NoXattr => Errno::NODATA,
                Refusal::XattrsFull | Refusal::NoSpace => Errno::NOSPC,
                Refusal::Locked => Errno::AGAIN,
                Refusal::CrossesScratch => Errno::XDEV,
                Refusal::Deadlock => Errno::DEADLK,
                Refusal::LocksFull => Errno::NOLCK,
                // The rest are between the client and its managers.
                _ => Errno::IO,
            },
            Error::NoSpace => Errno::NOSPC,
            Error::TooFewNodes => Errno::ROFS,
            Error::LockLost | Error::Killed | Error::WritesLost | Error::DataLost => Errno::IO,
            Error::BadHandle => Errno::BADF,
            Error::PastEnd => Errno::NXIO,
        })
    }
}
