//! What can go wrong in running a local cluster.

use std::io;
use std::path::Path;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Usage(String),
    #[error("{what}: {error}")]
    Io { what: String, error: io::Error },
    #[error("`{command}` failed: {output}")]
    Command { command: String, output: String },
    #[error("gave up waiting for {what}: {last}")]
    Timeout { what: String, last: String },
    #[error("node {node} exited; its log ends:\n{log}")]
    Exited { node: usize, log: String },
}

/// Names the file that an error is about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|error| Error::Io { what: path.display().to_string(), error: error.into() })
    }
}
