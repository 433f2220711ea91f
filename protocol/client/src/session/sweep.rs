//! Giving back tokens that have not been used for a while, and leaving the rolls of shards that are no longer used.
//!
//! If this node dies, every change to something that it holds a token for must wait until its lease ends. So it holds
//! no more than it needs.

use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::ShardId;
use larkfs_meta::{Change, Token};

use super::{Order, Session};

const SWEEP_PERIOD: Duration = Duration::from_secs(30);
const TOKEN_IDLE_MAX: Duration = Duration::from_secs(300);
const ROLL_IDLE_MAX: Duration = Duration::from_secs(60);
/// How long after finding a directory by its name this node is sure to be told if the directory moves.
pub const MOVES_ANNOUNCED_FOR: Duration = ROLL_IDLE_MAX;
/// Leaving a roll is a commit on five nodes. Leaving them all at once would be felt by everybody.
const ROLLS_LEFT_AT_ONCE: usize = 4;

impl Session {
    pub(super) fn start_sweeping(&self) {
        if !self.0.sweeping.replace(true) {
            let session = self.clone();
            self.host().spawn(async move {
                while session.0.shards.borrow().values().any(|state| state.last_call.is_some()) {
                    session.host().sleep(session.host().jitter(SWEEP_PERIOD)).await;
                    session.sweep().await;
                }
                session.0.sweeping.set(false);
            });
        }
    }

    /// Keeps this node on a roll, as a call to the shard would. A directory's moves are announced to the roll.
    pub(super) fn stay_on_roll(&self, shard: ShardId) {
        self.with_shard(shard, |state| state.last_call = state.last_call.map(|_| self.host().now()));
    }

    async fn sweep(&self) {
        let idle = self.0.tokens.borrow().unused_for(TOKEN_IDLE_MAX, self.host().now());
        let is_needed = |token: &Token| matches!(token, Token::Pages(ino) | Token::Size(ino) if self.0.files.is_open(*ino));
        self.give_back_in_steps(idle, is_needed).await;
        self.host().meters().set("client_tokens", self.0.tokens.borrow().len() as u64);
        self.leave_rolls(ROLL_IDLE_MAX).await;
    }

    pub async fn leave(&self) {
        self.let_go_of_all();
        self.0.invalidations.wait_until_empty().await;
        let session = self.clone();
        self.run_detached(async move { session.leave_rolls(Duration::ZERO).await }).await;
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
        let Some(lease) = self.sync_lease().filter(|_| !self.0.files.is_creating()) else { return };
        let now = self.host().now();
        let is_quiet = self.with_shard(shard, |state| {
            state.calls == 0 && !state.leaving && state.last_call.is_some_and(|last| now - last >= idle)
        });
        if is_quiet
            && !self.0.tokens.borrow().has_any_in(shard)
            && self.0.files.in_shard(shard).is_empty()
            && !self.0.invalidations.has_any_in(shard)
        {
            self.with_shard(shard, |state| state.leaving = true);
            let leave = Order::new(shard, Change::LeaveRoll, Vec::new());
            self.submit(Order { only_under: Some(lease.id), ..leave }).await;
            self.with_shard(shard, |state| (state.leaving, state.last_call) = (false, None));
            self.0.left_roll.notify();
        }
    }
}
