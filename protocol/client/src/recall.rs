//! Letting go of tokens: when they are recalled, when a term or the lease ends, and when they are
//! no longer worth holding.
//!
//! A token leaves the cache at once, and the kernel is told to forget what it was lent under it.
//! Nobody is told that the token is gone until the kernel has done so, whoever began it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use larkfs_base::{Ino, Instant, ShardId};
use larkfs_host::Signal;
use larkfs_map::HeldLease;
use larkfs_meta::{Answer, Change, Name, Recall, Serial, Term, Token};

use crate::Client;
use crate::calls::Order;
use crate::kernel::Forgetting;
use crate::tokens::Ticket;

const SWEEP_PERIOD: Duration = Duration::from_secs(30);
/// A holder that dies holds up changes until its lease ends, so tokens are not kept idly.
const TOKEN_IDLE_MAX: Duration = Duration::from_secs(300);
const ROLL_IDLE_MAX: Duration = Duration::from_secs(60);
/// Each is a commit on five nodes. All at once, they would be felt by everybody.
const ROLLS_LEFT_AT_ONCE: usize = 4;
/// See [`Client::wait_until_forgotten`].
const TRUNCATION_PATIENCE: Duration = Duration::from_millis(250);

/// The term that granted a token, and the inode if it is for pages.
type Lent = (Term, Option<Ino>);

/// What the kernel has been told to forget, and has not yet forgotten.
#[derive(Default)]
pub(crate) struct Unforgotten {
    items: RefCell<BTreeMap<(ShardId, u64), Lent>>,
    next: Cell<u64>,
    pub changed: Signal,
}

impl Unforgotten {
    fn any(&self, shard: ShardId, before: u64, matters: impl Fn(Term, Option<Ino>) -> bool) -> bool {
        self.items.borrow().range((shard, 0)..(shard, before)).any(|(_, &(term, pages))| matters(term, pages))
    }

    pub fn has_pages(&self, ino: Ino) -> bool {
        self.any(ino.shard(), u64::MAX, |_, pages| pages == Some(ino))
    }
}

impl Client {
    /// The lease, if it is valid at this instant. Whatever was held under an earlier one is gone.
    pub(crate) fn valid_lease(&self) -> Option<HeldLease> {
        let latest = self.0.view.lease().map(|lease| lease.id);
        if self.0.lease.replace(latest) != latest {
            let all = self.0.tokens.borrow().all();
            self.let_go(all);
            self.0.shards.borrow_mut().values_mut().for_each(|dealings| dealings.last_call = None);
            self.lose_locks();
            if latest.is_some() {
                self.follow_sizes_anew();
            }
        }
        self.0.view.valid_lease()
    }

    /// Notices the end of the lease at once, even with no call being made.
    pub(crate) async fn watch_lease(self) {
        loop {
            self.valid_lease();
            self.0.view.lease_changed().notified().await;
        }
    }

    pub(crate) async fn wait_for_lease(&self) -> HeldLease {
        self.0.view.lease_changed().wait_for(|| self.valid_lease()).await
    }

    /// Until when the kernel may keep what it is about to be told under `token`.
    pub(crate) fn lend(&self, token: &Token) -> Option<Instant> {
        let lease = self.valid_lease()?;
        self.0.tokens.borrow_mut().get(token, self.host().now())?.lent = true;
        Some(lease.valid_until)
    }

    pub(crate) fn learn<T>(&self, call: Ticket, answer: &Answer<T>) -> Vec<Token> {
        let granted = self.0.tokens.borrow_mut().learn(call, answer, self.host().now());
        let excess = self.0.tokens.borrow().excess();
        self.give_back(excess);
        granted
    }

    /// False if `term` is over.
    pub(crate) fn meet_term(&self, shard: ShardId, term: Term) -> bool {
        let known = self.dealings(shard, |dealings| dealings.term);
        if term > known {
            self.dealings(shard, |dealings| dealings.term = term);
            let old = self.0.tokens.borrow().of_shard(shard).cloned().collect();
            self.let_go(old);
        }
        term >= known
    }

    pub(crate) async fn answer_recall(self, recall: Recall) -> Vec<Ino> {
        let Recall { shard, serial, tokens, size } = recall;
        self.host().meters().add("client_recalls", 1);
        self.meet_term(shard, serial.term);
        self.let_go(tokens.clone());
        if let Some(&Token::Size(ino)) = tokens.iter().find(|token| matches!(token, Token::Size(_))) {
            self.grow(ino, size);
        }
        if let [Token::Owner(ino)] = tokens[..] {
            self.0.kernel.renew_owner(ino).await;
        }
        let has_changed = |ino| tokens.contains(&Token::Pages(ino)) || tokens.contains(&Token::Size(ino));
        self.wait_until_forgotten(shard, |term, pages| term < serial.term || pages.is_none_or(has_changed))
            .await;

        let still_read = if tokens.is_empty() { self.read_in(shard) } else { self.still_read(&tokens) };
        for &ino in &still_read {
            self.0.tokens.borrow_mut().hold(Token::Size(ino), serial, Ticket::default(), self.host().now());
        }
        still_read
    }

    /// Returns those that were held, with the serials of their grants.
    pub(crate) fn let_go(&self, tokens: Vec<Token>) -> Vec<(Token, Serial)> {
        let kernel = &self.0.kernel;
        let mut were_held = Vec::new();
        for token in tokens {
            let Some(held) = self.0.tokens.borrow_mut().let_go(&token) else { continue };
            if held.lent {
                let (forgetting, pages) = match &token {
                    Token::Inode(ino) => (kernel.forget_attrs(*ino), None),
                    Token::Name(dir, name) => (kernel.forget_names(*dir, Some(name)), None),
                    Token::Listing(dir) => (kernel.forget_names(*dir, None), None),
                    Token::Pages(ino) => (kernel.drop_pages(*ino), Some(*ino)),
                    Token::Size(_) | Token::Owner(_) => unreachable!("nothing is lent under it"),
                };
                self.see_forgotten(token.ino().shard(), held.serial.term, pages, forgetting);
            }
            were_held.push((token, held.serial));
        }
        were_held
    }

    /// Takes back one of the names that the kernel may have under a listing, which stays held.
    pub(crate) fn forget_listed_name(&self, dir: Ino, name: &Name) {
        let now = self.host().now();
        let held =
            self.0.tokens.borrow_mut().get(&Token::Listing(dir), now).map(|held| (held.serial, held.lent));
        if let Some((serial, true)) = held {
            self.see_forgotten(dir.shard(), serial.term, None, self.0.kernel.forget_names(dir, Some(name)));
        }
    }

    pub(crate) fn see_forgotten(
        &self,
        shard: ShardId,
        term: Term,
        pages: Option<Ino>,
        mut forgetting: Forgetting,
    ) {
        if (&mut forgetting).now_or_never().is_some() {
            return;
        }
        let unforgotten = &self.0.unforgotten;
        let key = (shard, unforgotten.next.replace(unforgotten.next.get() + 1));
        unforgotten.items.borrow_mut().insert(key, (term, pages));
        unforgotten.changed.notify();
        let client = self.clone();
        self.host().spawn(async move {
            forgetting.await;
            client.0.unforgotten.items.borrow_mut().remove(&key);
            client.0.unforgotten.changed.notify();
        });
    }

    /// Waits for what the kernel is forgetting now, where it `matters`.
    ///
    /// While it truncates a file, the kernel writes none of its dirty pages and so cannot drop them;
    /// it drops them all by itself afterwards. Waiting for those would be waiting for ourselves.
    pub(crate) async fn wait_until_forgotten(
        &self,
        shard: ShardId,
        matters: impl Fn(Term, Option<Ino>) -> bool,
    ) {
        let unforgotten = &self.0.unforgotten;
        let before = unforgotten.next.get();
        let mut patient = true;
        loop {
            let awaited = |term, pages: Option<Ino>| {
                matters(term, pages) && (patient || !pages.is_some_and(|ino| self.is_truncating(ino)))
            };
            let forgotten = unforgotten.changed.wait_until(|| !unforgotten.any(shard, before, awaited));
            if self.host().timeout(TRUNCATION_PATIENCE, forgotten).await.is_ok() {
                return;
            }
            patient = false;
        }
    }

    /// Lets go of tokens, and tells their managers in the background.
    pub(crate) fn give_back(&self, tokens: Vec<Token>) {
        let mut by_shard: BTreeMap<ShardId, Vec<(Token, Serial)>> = BTreeMap::new();
        for (token, serial) in self.let_go(tokens) {
            by_shard.entry(token.ino().shard()).or_default().push((token, serial));
        }
        for (shard, surrendered) in by_shard {
            let client = self.clone();
            self.host().spawn(async move { client.surrender(shard, surrendered).await });
        }
    }

    pub(crate) fn start_sweeping(&self) {
        if !self.0.sweeping.replace(true) {
            let client = self.clone();
            self.host().spawn(async move {
                while client.0.shards.borrow().values().any(|dealings| dealings.last_call.is_some()) {
                    client.host().sleep(client.host().jitter(SWEEP_PERIOD)).await;
                    client.sweep().await;
                }
                client.0.sweeping.set(false);
            });
        }
    }

    async fn sweep(&self) {
        let now = self.host().now();
        let mut idle = self.0.tokens.borrow().unused_for(TOKEN_IDLE_MAX, now);
        idle.retain(|token| !matches!(token, Token::Pages(ino) | Token::Size(ino) if self.is_open(*ino)));
        self.give_back(idle);
        self.host().meters().set("client_tokens", self.0.tokens.borrow().len() as u64);
        self.leave_rolls(ROLL_IDLE_MAX).await;
    }

    /// Before a clean stop. A shard whose roll a node has left need not keep deleted files for it.
    pub async fn leave(&self) {
        let all = self.0.tokens.borrow().all();
        self.let_go(all);
        let unforgotten = &self.0.unforgotten;
        unforgotten.changed.wait_until(|| unforgotten.items.borrow().is_empty()).await;
        self.see_through(async |client| client.leave_rolls(Duration::ZERO).await).await;
    }

    async fn leave_rolls(&self, idle: Duration) {
        let shards: Vec<ShardId> = self.0.shards.borrow().keys().copied().collect();
        stream::iter(shards)
            .for_each_concurrent(ROLLS_LEFT_AT_ONCE, |shard| self.leave_roll(shard, idle))
            .await;
    }

    /// Only if it has had nothing to do with the shard for `idle`.
    async fn leave_roll(&self, shard: ShardId, idle: Duration) {
        // A file that is being created may turn out to be in any shard.
        let Some(lease) = self.valid_lease().filter(|_| !self.is_creating()) else { return };
        let now = self.host().now();
        let is_quiet = self.dealings(shard, |dealings| {
            dealings.calls == 0
                && !dealings.leaving
                && dealings.last_call.is_some_and(|last| now - last >= idle)
        });
        if is_quiet
            && self.0.tokens.borrow().of_shard(shard).next().is_none()
            && self.files_in(shard).is_empty()
            && !self.0.unforgotten.any(shard, u64::MAX, |_, _| true)
        {
            self.dealings(shard, |dealings| dealings.leaving = true);
            let leave = Order::new(shard, Change::LeaveRoll, Vec::new());
            self.submit(Order { only_under: Some(lease.id), ..leave }).await;
            self.dealings(shard, |dealings| (dealings.leaving, dealings.last_call) = (false, None));
            self.0.left_roll.notify();
        }
    }
}
