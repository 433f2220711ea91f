//! One whole node: every part of the protocol, wired together.
#![allow(unused_variables)]

mod status;

use std::rc::Rc;

use larkfs_client::{Client, Kernel};
pub use larkfs_council::{Entry, JoinError, Settings, Verdict};
use larkfs_host::rpc::Rpc;
use larkfs_map::View;
pub use status::Status;

#[derive(Debug, Clone)]
pub struct Config {
    pub settings: Settings,
    pub cache_bytes: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Join(#[from] JoinError),
}

#[derive(Clone)]
pub struct Node(Rc<()>);

impl Node {
    /// Returns once the node is a member and has a lease. A node that has been a member before waits
    /// for its council for as long as that takes.
    pub async fn start(rpc: &Rpc, config: Config, kernel: Rc<dyn Kernel>) -> Result<Node, StartError> {
        unimplemented!()
    }

    pub fn client(&self) -> Client {
        unimplemented!()
    }

    pub fn view(&self) -> &View {
        unimplemented!()
    }

    /// Answers within about a second, with what the node knows if the council cannot be reached.
    pub async fn status(&self) -> Status {
        unimplemented!()
    }

    /// Saves what is unsaved, hands over the node's duties and gives its lease back. Unmount first.
    pub async fn stop(&self) {
        unimplemented!()
    }
}
