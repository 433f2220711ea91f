//! Making sure that the kernel's copy of an inode has the rights and the size that we answer with.
//!
//! To check a permission or seek to the end, the kernel asks for attributes and then goes by its own
//! copy. But it throws the answer away if a write, a notice or another answer has touched the inode
//! since it asked, and it does not ask again. That is harmless only if the copy says the same. So an
//! answer that may differ is held until the guard has asked too, as often as it takes for one to be kept.
//!
//! The answer to a change is the opposite case: it is *imposed*, however old it has become.

mod fills;
mod ledger;
mod links;
mod timeouts;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use larkfs_base::{Ino, Instant};
use larkfs_client::{Attr, SetAttr};
use larkfs_host::{Host, Signal};
use rustix::thread::{CapabilitySet, capabilities};

use self::fills::HeldFill;
use self::ledger::{Entry, Ledger, Rights, Whole};
use self::links::LinkCounts;
use crate::delivery::Delivery;
use crate::grants::Grants;
use crate::guard::Guard;
use crate::wire::abi::InHeader;
use crate::wire::{Device, Reply};

/// For a fill or a recall, whose wait is other nodes' too. Only a stalled call or guard takes so long.
const HOLD_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(1);

/// What the kernel is about to go by.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    Rights,
    Size,
    Everything,
}

/// An answer to a change, which the kernel may not have taken in yet.
struct Imposed {
    ino: Ino,
    entry: Entry,
    delivery: Rc<Delivery>,
}

pub(crate) struct Copies {
    host: Host,
    device: Arc<Device>,
    guard: Rc<Guard>,
    grants: Rc<Grants>,
    /// Finding an inode by its number takes a privilege.
    pub can_renew: bool,
    ledger: RefCell<Ledger>,
    imposed: RefCell<Vec<Imposed>>,
    links: RefCell<LinkCounts>,
    /// Those that the guard is asking about.
    renewing: RefCell<BTreeSet<Ino>>,
    renewed: Signal,
    /// The files that a call is resizing, during which the kernel keeps no answer about them.
    resizing: RefCell<BTreeSet<Ino>>,
    fills: RefCell<Vec<Rc<HeldFill>>>,
}

impl Copies {
    pub fn new(host: &Host, device: Arc<Device>, guard: Rc<Guard>, grants: Rc<Grants>) -> Copies {
        let can_renew =
            capabilities(None).is_ok_and(|ours| ours.effective.contains(CapabilitySet::DAC_READ_SEARCH));
        if !can_renew {
            tracing::warn!(
                "without root's CAP_DAC_READ_SEARCH, a call that races with others may go by an old mode or size"
            );
        }
        Copies {
            host: host.clone(),
            device,
            guard,
            grants,
            can_renew,
            ledger: RefCell::default(),
            imposed: RefCell::default(),
            links: RefCell::default(),
            renewing: RefCell::default(),
            renewed: Signal::default(),
            resizing: RefCell::default(),
            fills: RefCell::default(),
        }
    }

    /// Every answer that carries attributes is noted here.
    pub fn show(&self, attr: &Attr) {
        self.note(attr);
        self.show_links(attr);
    }

    /// The kernel raises the size by itself.
    pub fn extend(&self, ino: Ino, size: u64) {
        self.ledger.borrow_mut().extend(ino, size);
    }

    /// A directory's owner, if it was last shown as sticky.
    pub fn sticky_owner(&self, dir: Ino) -> Option<u32> {
        let Rights { mode, uid, .. } = self.entry(dir)?.newest.rights;
        (mode & libc::S_ISVTX as u16 != 0).then_some(uid)
    }

    /// Shows `attr`. Returns whether the caller would be misled if the kernel threw it away.
    pub fn could_mislead(&self, caller: InHeader, attr: &Attr, need: Need) -> bool {
        self.note(attr);
        // The kernel starts with a blank copy of the top directory, which is no matter to root.
        let is_exempt = || (caller.uid == 0 && attr.ino == Ino::ROOT) || self.guard.has_thread(caller.pid);
        self.can_renew && !self.has(attr, need) && !is_exempt()
    }

    /// Waits until the kernel's copy is no older than `attr`, which has been shown.
    pub async fn renew(&self, attr: &Attr, need: Need) {
        if self.is_news(attr, SetAttr::default()) {
            self.outlast_timeout(attr.ino).await;
        }
        self.renew_unless(attr.ino, || self.has(attr, need)).await;
    }

    /// After another node has given a file away.
    pub async fn renew_owner(&self, ino: Ino) {
        if self.can_renew && self.device.has_inode(ino) {
            self.outlast_timeout(ino).await;
            let _or_the_next_stat_does_it =
                self.host.timeout(HOLD_MAX, self.renew_unless(ino, || false)).await;
        }
    }

    async fn renew_unless(&self, ino: Ino, is_needless: impl Fn() -> bool) {
        self.await_imposed(ino, |_| true).await;
        self.renewed.wait_until(|| !self.renewing.borrow().contains(&ino)).await;
        if is_needless() {
            return;
        }
        self.host.meters().add("mount_copies_renewed", 1);
        self.renewing.borrow_mut().insert(ino);
        // The caller may be killed meanwhile.
        scopeguard::defer! {
            self.renewing.borrow_mut().remove(&ino);
            self.renewed.notify();
        }
        let before = self.entry(ino);
        self.guard.renew(ino).await;
        before.inspect(|&before| self.ledger.borrow_mut().confirm(ino, before));
    }

    /// Writes wait here, or they could void the guard's answers for ever.
    pub async fn await_renewal(&self, ino: Ino) {
        let is_asked =
            || self.renewing.borrow().contains(&ino) || self.fills.borrow().iter().any(|it| it.ino == ino);
        self.renewed.wait_until(|| !is_asked()).await;
    }

    /// Shows the answer to a `change` that `began` then. Returns `attr` with what the kernel must not lose.
    pub async fn impose(
        &self,
        attr: Attr,
        change: SetAttr,
        began: Instant,
        thread: u32,
        reply: &mut Reply,
    ) -> Attr {
        let up_to_date = || self.ledger.borrow().brought_up_to_date(attr, began);
        if self.is_news(&up_to_date(), change) {
            self.outlast_timeout(attr.ino).await;
        }
        let (attr, delivery) = (up_to_date(), self.grants.follow(thread, reply));
        let entry = self.note(&attr);
        self.imposed.borrow_mut().push(Imposed { ino: attr.ino, entry, delivery });
        attr
    }

    /// Before a notice of growth, which an imposed answer would undo.
    pub async fn prepare_growth(&self, ino: Ino, size: u64) {
        self.ledger.borrow_mut().note_growth(ino, size, self.host.now());
        self.await_imposed(ino, |entry| entry.size.last_shown < size).await;
        self.extend(ino, size);
    }

    async fn await_imposed(&self, ino: Ino, matters: impl Fn(&Entry) -> bool) {
        let delivery = |it: &Imposed| (it.ino == ino && matters(&it.entry)).then(|| it.delivery.clone());
        let deliveries: Vec<_> = self.imposed.borrow().iter().filter_map(delivery).collect();
        while !deliveries.iter().all(|delivery| delivery.is_applied()) {
            self.host.sleep(RETRY_PAUSE).await;
        }
        self.count_taken();
    }

    fn count_taken(&self) {
        let mut imposed = self.imposed.borrow_mut();
        for taken in imposed.extract_if(.., |it| it.delivery.taken_by().is_some()) {
            self.ledger.borrow_mut().confirm(taken.ino, taken.entry);
        }
    }

    fn note(&self, attr: &Attr) -> Entry {
        self.count_taken();
        self.ledger.borrow_mut().show(attr, self.host.now(), || !self.device.has_inode(attr.ino))
    }

    /// Whether the kernel's copy is sure to agree with `attr`.
    pub fn has(&self, attr: &Attr, need: Need) -> bool {
        self.entry(attr.ino).is_some_and(|entry| match need {
            Need::Rights => entry.rights.is(Rights::of(attr)),
            Need::Size => entry.size.is(attr.size),
            Need::Everything => entry.whole.is(Whole::of(attr)),
        })
    }

    fn entry(&self, ino: Ino) -> Option<Entry> {
        self.ledger.borrow().get(ino)
    }
}
