//! Why a call failed. A cluster that cannot be reached is no error: calls wait for it.

use larkfs_log::SaveError;
use larkfs_meta::Refusal;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// By a manager, or on its behalf. The change has not happened.
    #[error(transparent)]
    Refused(Refusal),
    #[error("the cluster is full")]
    NoSpace,
    #[error("the cluster needs three nodes before it can store anything")]
    TooFewNodes,
    #[error("this node was away for too long and lost a lock on the file, with any writes under it")]
    LockLost,
    #[error("the caller has been killed")]
    Killed,
    #[error("writes to the file could not be saved")]
    WritesLost,
    #[error("part of the file is lost")]
    DataLost,
    #[error("the handle is not open")]
    BadHandle,
    #[error("there is no data or hole at or after that offset")]
    PastEnd,
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Error {
        match refusal {
            Refusal::NoSpace => Error::NoSpace,
            Refusal::Overtaken | Refusal::WritesLost => Error::WritesLost,
            refusal => Error::Refused(refusal),
        }
    }
}

pub type Result<T> = std::result::Result<T, Error>;

impl From<SaveError> for Error {
    fn from(error: SaveError) -> Error {
        match error {
            SaveError::NoSpace => Error::NoSpace,
            SaveError::TooFewNodes => Error::TooFewNodes,
        }
    }
}
