//! Why a request failed. The mount turns each of these into an errno.

use larkfs_fs::Refusal;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Fs(#[from] larkfs_fs::Error),
    /// `EOPNOTSUPP`.
    #[error("larkfs does not support that")]
    Unsupported,
    /// `EINTR`.
    #[error("the call was given up, and has done nothing")]
    Interrupted,
    /// `ENOMEM`.
    #[error("too many of this user's writes are waiting")]
    OutOfMemory,
    /// `EAGAIN`.
    #[error("the call has done nothing, and may succeed if it is made again")]
    TryAgain,
    /// `ETXTBSY`.
    #[error("a file cannot be both run and written")]
    TextBusy,
    /// `EIO`.
    #[error("the kernel's copy of the file can no longer be used")]
    Unusable,
    /// `EDQUOT`.
    #[error("a directory above it is over its quota")]
    OverQuota,
}

impl Error {
    /// `ESTALE`. In a call that takes a path, Linux then asks about each of its names, and tries once more.
    pub const STALE: Error = Error::Fs(larkfs_fs::Error::Refused(Refusal::Stale));
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Error {
        Error::Fs(refusal.into())
    }
}

pub type Result<T> = std::result::Result<T, Error>;
