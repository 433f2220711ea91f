//! This node's session with the managers: its lease, its calls, and the tokens under which it caches their answers.
//!
//! The session is the only owner of the token table. Whenever a token goes, for whatever reason, the session also
//! invalidates what the kernel was allowed to keep under it.
//!
//! | File | Mechanism |
//! |---|---|
//! | `calls` | Asking managers, and deciding which answers may be believed. |
//! | `tokens`, `token_map` | The table of tokens, with the facts that each covers. |
//! | `cached` | Reading that table under a valid lease, and lending its facts to the kernel. |
//! | `recall` | Letting go of tokens. |
//! | `invalidations` | Tracking what the kernel has been told to drop, until it has done so. |
//! | `size_notices` | Telling the kernel that an open file has grown. |
//! | `openers` | Making sure that a manager knows of an open file before it deletes the file. |
//! | `pins` | Keeping the segments of a file's earlier version. |
//! | `lock_users` | Telling which changes rely on which locks. |
//! | `looks` | Sharing a look at a program among its calls. |
//! | `borrowers` | Finding the holders of a lost lock who store through a stranger's descriptor. |
//! | `kills` | Refusing the changes of a program that has been killed. |
//! | `file_tokens` | Getting the token for an open file's pages, and giving up that and its writer's. |
//! | `chores` | Bounding the work that is done for each of thousands of files. |
//! | `fence` | Dropping a file's unsaved writes, and failing its handles. |
//! | `reclaim` | Asking for locks again after the lease has ended, and losing them. |
//! | `displaced` | Keeping out the late changes of a lock's former holder. |
//! | `move_turns` | Asking for a turn at moving directories. |
//! | `older_askers` | Saving a file for a machine that has the default mount. |
//! | `onlooker` | Giving back the tokens of a file that another node is likely to change. |
//! | `sweep` | Giving back idle tokens, and leaving the rolls of idle shards. |

mod borrowers;
mod cached;
mod calls;
mod chores;
mod dependents;
mod displaced;
mod fence;
mod file_tokens;
mod invalidations;
mod kills;
mod kin;
mod lineages;
mod lock_users;
mod looks;
mod move_turns;
mod older_askers;
mod onlooker;
mod openers;
mod pins;
mod recall;
mod reclaim;
mod size_notices;
mod sweep;
mod token_map;
mod tokens;
mod uses;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::channel::oneshot;
use futures::future::Shared;
use futures::{StreamExt, stream};
use larkfs_base::{Ino, LeaseId, Recent, ShardId, Timestamp};
use larkfs_host::{Budget, Host, Rounds, Signal};
use larkfs_map::{HeldLease, View};
use larkfs_meta::{HasOpenSave, ListShown, Router, Serial, Token};

pub(crate) use self::borrowers::Family;
use self::calls::ShardSession;
pub(crate) use self::calls::{Order, Waiter, inode_in};
pub(crate) use self::chores::{CallChore, Chores, PageChore};
use self::invalidations::PendingInvalidations;
pub(crate) use self::lineages::Look;
pub use self::move_turns::MoveTurn;
pub(crate) use self::pins::Pin;
pub use self::reclaim::LostLocks;
pub use self::sweep::MOVES_ANNOUNCED_FOR;
pub(crate) use self::tokens::Page;
use self::tokens::Tokens;
use crate::Kernel;
use crate::files::{OpenFiles, User};

/// Each takes a thread of the mount's guard.
const OWNERS_RENEWED_AT_ONCE: usize = 16;

/// The answer that a recall is going to get.
type RecallAnswer = Shared<oneshot::Receiver<Vec<Token>>>;

/// A handle on the session. Its clones share one state.
#[derive(Clone)]
pub(crate) struct Session(Rc<State>);

struct State {
    view: View,
    files: OpenFiles,
    kernel: Rc<dyn Kernel>,

    router: Router,
    /// See [`larkfs_meta::ChangeId::run`].
    run: OnceCell<u64>,
    shards: RefCell<BTreeMap<ShardId, ShardSession>>,
    left_roll: Signal,
    move_turns: move_turns::OwnTurns,
    /// Questions in flight, by the token that would answer them.
    asking: RefCell<BTreeMap<Token, Rc<Signal>>>,

    /// The lease under which `tokens` and the files' locks are held.
    lease: Cell<Option<LeaseId>>,
    tokens: RefCell<Tokens>,
    invalidations: PendingInvalidations,
    recalls_in_hand: RefCell<BTreeMap<(ShardId, Serial), RecallAnswer>>,
    pins: pins::Pins,
    /// The files whose last lookup brought no token for the name.
    withheld_files: RefCell<BTreeSet<Ino>>,
    sweeping: Cell<bool>,
    /// Whether a task is cutting the token table down to its bound.
    evicting: Cell<bool>,

    /// Includes every file that has a lock which is lost, halted or in doubt.
    unsure_files: RefCell<BTreeSet<Ino>>,
    chores: Chores,
    kin: kin::Kin,
    /// Lets the dependents of one loss be sought at a time.
    judging: Budget,
    unjudged: dependents::Unjudged,
    newer_files: dependents::NewerFiles,
    lineages: lineages::Lineages,
    looks: looks::Looks,
    looks_at_writers: Rounds<()>,
    looks_for_borrowers: Rounds<Rc<[borrowers::Finding]>>,
    locks_changed: Signal,
    lost_locks: Cell<LostLocks>,
    displaced: RefCell<displaced::Displaced>,
    /// Changes to names and attributes, numbered like handles.
    changes_under_way: RefCell<BTreeMap<u64, User>>,
    change_ended: Signal,
    live_writers: kills::LiveWriters,
    /// When each file's bytes were last read here.
    reads: RefCell<Recent<Ino, Timestamp>>,
}

impl Session {
    pub fn start(view: &View, files: &OpenFiles, kernel: Rc<dyn Kernel>) -> Session {
        let state = Rc::new(State {
            view: view.clone(),
            files: files.clone(),
            chores: Chores::new(view.host()),
            looks: Default::default(),
            looks_at_writers: Rounds::new(view.host()),
            kin: kin::Kin::new(view.host(), &kernel),
            lineages: lineages::Lineages::new(view.host(), &kernel, files),
            kernel,
            router: Router::new(view),
            run: OnceCell::new(),
            shards: RefCell::default(),
            left_roll: Signal::default(),
            move_turns: Default::default(),
            asking: RefCell::default(),
            lease: Cell::new(None),
            tokens: RefCell::default(),
            invalidations: PendingInvalidations::new(view.host()),
            recalls_in_hand: RefCell::default(),
            pins: pins::Pins::default(),
            withheld_files: RefCell::default(),
            sweeping: Cell::new(false),
            evicting: Cell::new(false),
            unsure_files: RefCell::default(),
            judging: Budget::new(1),
            unjudged: Default::default(),
            newer_files: Default::default(),
            looks_for_borrowers: Rounds::new(view.host()),
            displaced: RefCell::default(),
            locks_changed: Signal::default(),
            lost_locks: Cell::default(),
            changes_under_way: RefCell::default(),
            change_ended: Signal::default(),
            live_writers: Default::default(),
            reads: RefCell::default(),
        });
        let session = Session(state);
        let (holder, opener) = (session.clone(), session.clone());
        view.rpc().serve(move |_, recall| holder.clone().answer_recall(recall));
        view.rpc().serve(move |_, which| opener.clone().answer_which_open(which));
        let opener = session.clone();
        view.rpc().serve(move |_, list| opener.clone().answer_list_open(list));
        let viewer = session.clone();
        view.rpc().serve(move |_, ListShown(shard)| {
            std::future::ready(viewer.with_shard(shard, |state| state.shown.clone()))
        });
        let pinner = session.clone();
        view.rpc().serve(move |_, which| std::future::ready(pinner.0.pins.answer(which)));
        let files = session.0.files.clone();
        view.rpc().serve(move |_, HasOpenSave(ino)| std::future::ready(files.has_open_save(ino)));
        session.serve_older_askers();
        view.host().spawn(session.clone().watch_lease());
        session
    }

    pub fn host(&self) -> &Host {
        self.0.view.host()
    }

    pub fn kernel(&self) -> &dyn Kernel {
        &*self.0.kernel
    }

    pub fn chores(&self) -> &Chores {
        &self.0.chores
    }

    pub fn view(&self) -> &View {
        &self.0.view
    }

    /// Runs `work` to its end in a task of its own, whether or not the caller goes on waiting for the result.
    pub async fn run_detached<T: 'static>(&self, work: impl Future<Output = T> + 'static) -> T {
        let (sender, result) = oneshot::channel();
        self.host().spawn(async move { drop(sender.send(work.await)) });
        match result.await {
            Ok(result) => result,
            Err(oneshot::Canceled) => std::future::pending().await, // The node has crashed.
        }
    }

    /// The same for work that submits a change, which should be withdrawn if the caller stops waiting.
    pub async fn run_for_caller<T: 'static, F>(&self, work: impl FnOnce(Waiter) -> F) -> T
    where
        F: Future<Output = T> + 'static,
    {
        let waiting = Rc::new(());
        self.run_detached(work(Waiter::new(Rc::downgrade(&waiting)))).await
    }

    /// Returns the lease, if it is valid at this instant. If the lease has changed, this first drops every token that
    /// was held under the earlier one, and puts its locks in doubt. It must not wait, because callers rely on its answer in the same step.
    pub fn sync_lease(&self) -> Option<HeldLease> {
        let latest = self.0.view.lease().map(|lease| lease.id);
        if self.0.lease.replace(latest) != latest {
            self.let_go_of_shards(false);
            self.0.shards.borrow_mut().values_mut().for_each(|state| state.last_call = None);
            self.reclaim_locks();
            self.strand_files();
            if latest.is_some() {
                self.follow_sizes_anew();
                self.renew_owners();
            }
        }
        self.0.view.valid_lease()
    }

    /// Notices the end of the lease at once, even with no call being made.
    async fn watch_lease(self) {
        loop {
            self.sync_lease();
            self.0.view.lease_changed().notified().await;
        }
    }

    pub async fn wait_for_lease(&self) -> HeldLease {
        self.0.view.lease_changed().wait_for(|| self.sync_lease()).await
    }

    /// The lease under which tokens and locks are held, as of the last [`Session::sync_lease`]. It may have lapsed.
    pub fn lease(&self) -> Option<LeaseId> {
        self.0.lease.get()
    }

    /// With no lease, this node was not told if a file that is open here was given away.
    fn renew_owners(&self) {
        let (kernel, files) = (self.0.kernel.clone(), self.0.files.all());
        let inos: Vec<_> = files.iter().map(|file| file.ino).collect();
        self.host().spawn(
            stream::iter(inos)
                .for_each_concurrent(OWNERS_RENEWED_AT_ONCE, move |ino| kernel.renew_owner(ino)),
        );
    }
}
