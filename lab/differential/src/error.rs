//! Why the test itself could not go on. A wrong answer is not an error but a [`crate::Failure`].

use std::io;

/// A problem with the test's own cluster, processes or files.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the differential test acts as several users and mounts a tmpfs, so it must run as root")]
    NotRoot,
    #[error("a worker process did not start: {0}")]
    Start(String),
    #[error(transparent)]
    Cluster(#[from] larkfs_cluster::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    System(#[from] rustix::io::Errno),
    #[error("this is not a trace: {0}")]
    Trace(#[from] serde_json::Error),
}

pub type Result<T> = std::result::Result<T, Error>;
