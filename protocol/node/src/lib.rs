//! One whole node: every part of the protocol, wired together.

mod chronicle;
mod restart;
mod status;

use std::num::NonZeroU64;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use larkfs_cache::Cache;
use larkfs_cleaner::Cleaner;
use larkfs_council::Membership;
pub use larkfs_council::{
    Entry, JoinError, Lodging, Plight, RefoundError, Refounding, Settings, Verdict, is_foreign, plight,
    refound, refound_keeping, remembered_cluster, remembered_peers,
};
use larkfs_fs::Client;
use larkfs_history::History;
use larkfs_host::rpc::Rpc;
use larkfs_import::Importer;
use larkfs_log::Log;
use larkfs_manager::Managers;
pub use larkfs_map::Role;
use larkfs_map::View;
use larkfs_operator::Operator;
use larkfs_repair::Repair;
use larkfs_store::Store;
pub use status::{DataState, HistoryStatus, Status};

/// A stop does not wait for ever for a cluster that is out of reach.
const STANDSTILL_TIME_MAX: Duration = Duration::from_secs(20);
/// Nor for a file that cannot be saved in a cluster that is within reach.
const SAVING_TIME_MAX: Duration = Duration::from_secs(600);
const REACH_POLL: Duration = Duration::from_millis(250);
const LEAVING_TIME_MAX: Duration = Duration::from_secs(4);
const HAND_OVER_TIME_MAX: Duration = Duration::from_secs(1);
/// Calls that were sent before the others heard of the stop are still answered.
const LINGER_TIME: Duration = Duration::from_millis(100);
const REFOUNDING_WAIT_MAX: Duration = Duration::from_secs(60);
const REFOUNDING_PAUSE: Duration = Duration::from_secs(1);

#[derive(Debug, Clone)]
pub struct Config {
    pub settings: Settings,
    pub cache_bytes: usize,
    /// How long the scrub takes to read all that the node stores.
    pub scrub_period: Duration,
    // Off by default, since that work yields to users anyway. Set it to keep the network free for other
    // traffic. A cap of 10 MB/s gave 10.1 and 10.8; what users gain was not measured (journal/operations.md).
    /// Bytes a second that this node may move for repair, scrubbing and cleaning.
    pub background_rate: Option<NonZeroU64>,
    /// The share of tokens on names and attributes that its managers withhold at random. That must never change an answer, and
    /// tests raise it from zero to show so.
    pub withheld_share: f64,
}

impl Config {
    pub fn new(settings: Settings, cache_bytes: usize) -> Config {
        let scrub_period = larkfs_repair::SCRUB_PERIOD;
        Config { settings, cache_bytes, scrub_period, background_rate: None, withheld_share: 0.0 }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Join(#[from] JoinError),
    #[error(transparent)]
    Store(#[from] larkfs_store::OpenError),
}

#[derive(Clone)]
pub struct Node(Rc<Parts>);

struct Parts {
    membership: Membership,
    view: View,
    log: Log,
    cache: Cache,
    client: Client,
    operator: Operator,
    history: History,
    importer: Importer,
}

impl Node {
    /// Returns once the node is a member and has a lease. A node that has been a member before waits
    /// for its council for as long as that takes.
    pub async fn start_fs(
        rpc: &Rpc,
        config: Config,
        start_client: impl FnOnce(&View, &Log, &Cache) -> Client,
    ) -> Result<Node, StartError> {
        Node::start_with_history(rpc, config, |view, log, cache, _| start_client(view, log, cache)).await
    }

    /// After a planned restart, programs are waiting, and a large store takes seconds to open. So the client is then started
    /// first, and can be used before this returns.
    pub async fn start_with_history(
        rpc: &Rpc,
        config: Config,
        start_client: impl FnOnce(&View, &Log, &Cache, &History) -> Client,
    ) -> Result<Node, StartError> {
        let capacity_bytes = config.settings.capacity_bytes;
        let membership = larkfs_council::start(rpc, config.settings).await?;
        let view = membership.view();
        membership.replicas().scrub_every(config.scrub_period);
        let managers = Managers::start(&view, &membership.replicas(), config.withheld_share);
        let open_store = || Store::open(&view, capacity_bytes);
        let opened = if restart::is_under_way(&view) { None } else { Some(open_store().await?) };
        let (log, cache) = (Log::start(&view), Cache::start_without_store(&view, config.cache_bytes));
        let history = History::start(&view, &managers, &cache);
        let client = start_client(&view, &log, &cache, &history);
        let store = match opened {
            Some(store) => store,
            None => {
                view.host().spawn(restart::finish(view.clone(), client.clone()));
                open_store().await?
            }
        };
        cache.add_store(&store);
        let sharer = store.clone();
        membership.replicas().share_disk(move |metadata_bytes| sharer.share_with_metadata(metadata_bytes));
        let reserver = store.clone();
        membership.replicas().reserve_room_with(move |bytes| reserver.reserve_for_metadata(bytes));
        store.limit_upkeep(config.background_rate);
        let repair = Repair::start(&view, &store, config.scrub_period);
        let member = membership.clone();
        let is_history_proven = move || member.is_history_proven();
        Cleaner::start(&view, &store, &repair, &log, &managers, config.scrub_period, is_history_proven);
        let operator = Operator::start(&view, &client, &cache, &log, &managers, &store);
        let importer = Importer::new(&view, &managers, &log, &history);
        Ok(Node(Rc::new(Parts { membership, view, log, cache, client, operator, history, importer })))
    }

    pub fn fs(&self) -> Client {
        self.0.client.clone()
    }

    pub fn cache(&self) -> &Cache {
        &self.0.cache
    }

    pub fn history(&self) -> &History {
        &self.0.history
    }

    pub fn importer(&self) -> &Importer {
        &self.0.importer
    }

    pub fn operator(&self) -> &Operator {
        &self.0.operator
    }

    pub fn view(&self) -> &View {
        &self.0.view
    }

    /// As far as this node has heard.
    pub fn is_council_leader(&self) -> bool {
        self.0.membership.chair() == Some(self.0.view.me())
    }

    /// Answers within two seconds, with what the node knows if the council cannot be reached.
    pub async fn status(&self) -> Status {
        let mut health = self.0.membership.health().await;
        // A node that is saving nothing meets no refusal. `df` rounds up, so this is where it shows 100%.
        let space = self.0.log.space();
        let has_no_room = space.free_bytes < space.total_bytes / 100;
        if health.verdict < Verdict::Forming && (has_no_room || self.0.log.is_full()) {
            let disks = self.0.view.cluster_space();
            let advice = match disks.open_bytes().saturating_sub(disks.used_bytes) > disks.usable_bytes / 10 {
                true => ", or raise the capacity of the smallest. Too few disks have room for a stripe",
                false => "",
            };
            health.raise(Verdict::Full, format!("the cluster is full: delete files or add nodes{advice}"));
        }
        Status::new(&self.0.view, health, self.0.membership.chair())
    }

    /// Like [`refound`], but while status names a rival it waits until that can be taken in, or is no longer heard.
    ///
    /// A rival is named from its first word on, and may then still be opening its disk, or have yet to stop.
    /// It likewise waits until a shard with no manager has elected one, or has shown that it cannot.
    pub async fn refound(
        &self,
        gone: &[String],
        is_confirmed: bool,
    ) -> Result<Option<Refounding>, RefoundError> {
        let (rpc, host) = (self.0.view.rpc(), self.0.view.host());
        let began = host.now();
        loop {
            let may_be_needed = self.0.membership.health().await.may_need_refounding();
            let refounding = refound(rpc, gone, is_confirmed).await?;
            if refounding.is_some() || !may_be_needed || host.now() - began >= REFOUNDING_WAIT_MAX {
                return Ok(refounding);
            }
            host.sleep(REFOUNDING_PAUSE).await;
        }
    }

    /// Saves what is unsaved, hands over the node's duties and gives its lease back. Unmount first.
    pub async fn stop(&self) {
        self.save_all().await;
        self.leave(false).await
    }

    /// The first part of a [stop](Node::stop). It waits for as long as the cluster is within reach, and returns whether all were.
    pub async fn save_all(&self) -> bool {
        let (client, view, host) = (&self.0.client, &self.0.view, self.0.view.host());
        let (mut flushed, began) = (pin!(client.flush_all()), host.now());
        let mut in_reach_at = began;
        loop {
            let (outcome, now) = (host.timeout(REACH_POLL, &mut flushed).await, host.now());
            in_reach_at = view.valid_lease().map_or(in_reach_at, |_| now);
            match outcome {
                Ok(Ok(())) => return true,
                Ok(Err(error)) => tracing::error!(%error, "stopping with writes that could not be saved"),
                Err(_) if now - began >= STANDSTILL_TIME_MAX && !client.may_have_unsaved() => return true,
                Err(_) if now - in_reach_at >= STANDSTILL_TIME_MAX => {
                    tracing::error!("stopping with unsaved writes, because the cluster is out of reach")
                }
                Err(_) if now - began >= SAVING_TIME_MAX => {
                    tracing::error!("stopping with writes that are still unsaved after ten minutes")
                }
                Err(_) => continue,
            }
            return false;
        }
    }

    /// The rest of a [stop](Node::stop).
    pub async fn leave(&self, is_kernel_empty: bool) {
        let Parts { membership, view, client, .. } = &*self.0;
        let host = view.host();
        // Each of these only saves the others a wait: what is left undone ends with the lease.
        let _ = host.timeout(LEAVING_TIME_MAX, client.leave(is_kernel_empty)).await;
        let _ = host.timeout(HAND_OVER_TIME_MAX, membership.replicas().hand_over()).await;
        membership.leave().await;
        host.sleep(LINGER_TIME).await;
        self.operator().until_stops_are_answered().await;
    }

    /// In place of [`Node::leave`], if programs may still see the kernel's pages. The lease runs out as after a crash, so that
    /// other machines allow for the keeper's sweep.
    pub async fn leave_with_lease(&self) {
        let Parts { membership, view, .. } = &*self.0;
        let _ = view.host().timeout(HAND_OVER_TIME_MAX, membership.replicas().hand_over()).await;
        self.operator().until_stops_are_answered().await;
    }
}
