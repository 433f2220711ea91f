//! What an operator can see of a cluster, and ask of it, through any one node.
//!
//! Every call here is one bounded step, so that a command can show progress between steps. None takes
//! a token, except to warm a cache: looking at the cluster must not slow its writers.
//!
//! | File | Mechanism |
//! |---|---|
//! | `survey`, `activity`, `recent` | `nodes`, `top` and the dashboard |
//! | `inspect` | reading a shard without tokens |
//! | `check` | `fsck` |
//! | `harmed` | the files that `fsck` and `accept-loss` must not miss |
//! | `accept` | `accept-loss` |
//! | `names` | making names and inodes agree after a restore |
//! | `locate`, `warm` | `where` and `warm` |
//! | `stop` | `stop --all` |
//! | `turns` | `may-stop`, `waves`, and the wait before a stop |

mod accept;
mod activity;
mod check;
mod harmed;
mod inspect;
mod locate;
mod names;
mod recent;
mod stop;
mod survey;
mod turns;
mod warm;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use larkfs_base::NodeId;
use larkfs_cache::Cache;
use larkfs_fs::Client;
use larkfs_host::rpc::Request;
use larkfs_log::Log;
use larkfs_manager::Managers;
use larkfs_map::{Petition, PetitionError, View};
use larkfs_meta::Refusal;
use larkfs_store::Store;

pub use accept::Acceptance;
pub use activity::{Activity, BusyDirectory, BusyNode, BusyUser, Share};
pub use check::{Checked, Condition, Finding, Place};
pub use harmed::{Bookmarks, Harmed};
pub use locate::{Cached, Location, Stripe};
pub use names::{Mendings, Mismatch};
pub use recent::Recent;
pub use stop::Stopped;
pub use survey::{BusyFile, NodeState, NodeSummary, Survey, Vitals};
pub use turns::Waves;
pub use warm::Warmed;

const CALLS_AT_ONCE_MAX: usize = 128;
const CALL_TIME_MAX: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, PartialEq, thiserror::Error)]
pub enum OperatorError {
    #[error("its manager does not answer: see `larkfs status`")]
    NoManager,
    #[error("this node cannot reach the council, so what it knows may be out of date: see `larkfs status`")]
    Isolated,
    #[error("{0} nodes cannot stop even one at a time, such as {1}: see `larkfs status`")]
    Needed(usize, String),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Petition(#[from] PetitionError),
}

#[derive(Clone)]
pub struct Operator {
    view: View,
    client: Client,
    cache: Cache,
    log: Log,
    managers: Managers,
    store: Store,
    mendings: Rc<RefCell<Mendings>>,
    stopping: Rc<stop::Stopping>,
    recent: Rc<RefCell<Vec<Vitals>>>,
}

impl Operator {
    pub fn start(
        view: &View,
        client: &Client,
        cache: &Cache,
        log: &Log,
        managers: &Managers,
        store: &Store,
    ) -> Operator {
        let operator = Operator {
            view: view.clone(),
            client: client.clone(),
            cache: cache.clone(),
            log: log.clone(),
            managers: managers.clone(),
            store: store.clone(),
            mendings: Rc::default(),
            stopping: Rc::default(),
            recent: Rc::default(),
        };
        operator.serve_inspections();
        operator.serve_segment_tables();
        operator.serve_stops();
        operator.serve_acceptance();
        operator.start_mending_names();
        operator.serve_vitals();
        operator.serve_residence();
        operator.serve_warming();
        operator
    }

    pub async fn petition(&self, petition: &Petition) -> Result<(), OperatorError> {
        Ok(self.view.insist(petition).await?)
    }

    /// Asks each node its own question. Those that are down or do not answer are left out.
    async fn ask_each<R: Request>(
        &self,
        questions: Vec<(NodeId, R)>,
        limit: Duration,
    ) -> Vec<(NodeId, R::Reply)> {
        let calls = questions
            .into_iter()
            .filter(|(node, _)| *node == self.view.me() || self.view.map().holds_lease(*node));
        let calls = calls.map(async |(node, question)| {
            Some((node, self.view.rpc().call(node, &question, limit).await.ok()?))
        });
        let replies: Vec<_> =
            futures::stream::iter(calls).buffer_unordered(CALLS_AT_ONCE_MAX).collect().await;
        replies.into_iter().flatten().collect()
    }

    fn name_of(&self, node: NodeId) -> String {
        self.view
            .map()
            .members
            .get(&node)
            .map_or_else(|| node.to_string(), |member| format!("{} ({node})", member.name))
    }
}
