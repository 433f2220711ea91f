//! How much of this node's incoming link its repairs and cleaning may take.
//!
//! A sender puts background bytes last, but a switch cannot, and rebuilding one byte pulls in eight. So the
//! node that rebuilds asks at an even rate: for what others leave unused of the link, and at least for a
//! small share of it. Nobody says how fast the link is. That is the most that has been seen to arrive, and
//! now and then repair asks for more, to see whether more comes; but never while its user is loading flat out.

use std::cell::RefCell;
use std::time::Duration;

use larkfs_base::{Backoff, Instant};
use larkfs_host::{Budget, Signal};
use larkfs_map::View;
use larkfs_store::Store;

/// Of the link, with what others take. The rest keeps its queue empty.
const LOAD_MAX: f64 = 0.6;
const LOAD_WHILE_PROBING: f64 = 1.5;
/// A probe goes on while each sample beats the best by this much.
const PROBE_GAIN_MIN: f64 = 1.15;
/// One that fails may have been unlucky, so the pause grows by doubling.
const PROBE_PAUSE_MIN: Duration = Duration::from_millis(250);
const PROBE_PAUSE_MAX: Duration = Duration::from_secs(20);
/// Of the newest sample, in the mean of others' traffic. That comes in bursts, which must not pass for a full link.
const SAMPLE_WEIGHT: f64 = 0.3;
const SAMPLE_TIME: Duration = Duration::from_millis(250);
/// So a link that has become slower is noticed, by the next repair at the latest.
const MEMORY: Duration = Duration::from_secs(60);
const BYTES_PER_SECOND_AT_FIRST: f64 = 12.5e6;
/// A link is never taken for slower than this, or a user who waits for slow disks could hold repair up.
const BYTES_PER_SECOND_MIN: f64 = BYTES_PER_SECOND_AT_FIRST / 4.0;
/// Timers are late, and this much of that is made up for.
const CATCH_UP_TIME_MAX: Duration = Duration::from_millis(5);

/// Each has its own line, or what is urgent would queue behind a leisurely rebuild.
#[derive(Clone, Copy)]
pub enum Chore {
    Repair,
    /// Of a segment that has no parity left.
    Rescue,
    Cleaning,
}

const CHORES: usize = 3;

pub struct Intake {
    view: View,
    store: Store,
    turns: [Budget; CHORES],
    state: RefCell<State>,
    refunded: Signal,
}

struct State {
    link_bytes_per_second: f64,
    /// The same without the first guess, which may be more than the link can carry.
    seen_bytes_per_second: f64,
    is_user_loading: bool,
    others_bytes_per_second: Option<f64>,
    next_probe: Instant,
    probe_backoff: Backoff,
    /// For each chore, when all that it has asked for is paid for.
    paid_at: [Instant; CHORES],
    sample: Sample,
}

#[derive(Default)]
struct Sample {
    began: Instant,
    received_bytes_before: u64,
    own_bytes: u64,
}

impl Intake {
    pub(crate) fn new(view: &View, store: &Store) -> Intake {
        let state = State::new(view.host().now(), view.rpc().received_bytes());
        Intake {
            view: view.clone(),
            store: store.clone(),
            turns: [1; CHORES].map(Budget::new),
            state: RefCell::new(state),
            refunded: Signal::default(),
        }
    }

    /// Runs `pull` once there is room for `bytes`. It gets at least `share` of the link. A pull that fails has
    /// brought nothing, as when its segment has been deleted, and so holds up no other.
    pub(crate) async fn admit<T, E>(
        &self,
        chore: Chore,
        bytes: usize,
        share: f64,
        pull: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (host, turn) = (self.view.host(), self.turns[chore as usize].take(1).await);
        let paid_at = || self.state.borrow().paid_at[chore as usize];
        while host.until(paid_at(), self.refunded.notified()).await.is_ok() {}
        let price = {
            let (now, mut state) = (host.now(), self.state.borrow_mut());
            state.observe(now, self.view.rpc().received_bytes(), self.store.is_loading());
            state.charge(now, chore, bytes, share)
        };
        drop(turn);
        let pulled = pull.await;
        let mut state = self.state.borrow_mut();
        if pulled.is_ok() {
            state.sample.own_bytes += bytes as u64;
        } else {
            state.refund(chore, price);
            self.refunded.notify();
        }
        pulled
    }
}

impl State {
    /// Until a sample says otherwise, the link is taken to be busy.
    fn new(now: Instant, received_bytes: u64) -> State {
        State {
            link_bytes_per_second: BYTES_PER_SECOND_AT_FIRST,
            seen_bytes_per_second: BYTES_PER_SECOND_MIN,
            is_user_loading: false,
            others_bytes_per_second: None,
            next_probe: now,
            probe_backoff: Backoff::new(PROBE_PAUSE_MIN, PROBE_PAUSE_MAX),
            paid_at: [Instant::default(); CHORES],
            sample: Sample { began: now, received_bytes_before: received_bytes, own_bytes: 0 },
        }
    }

    fn observe(&mut self, now: Instant, received_bytes: u64, is_loading: bool) {
        match now - self.sample.began {
            age if age > MEMORY => *self = State::new(now, received_bytes),
            age if age >= SAMPLE_TIME => self.end_sample(now, received_bytes),
            _ => {}
        }
        self.is_user_loading = is_loading;
        if is_loading {
            self.next_probe = self.next_probe.max(now + SAMPLE_TIME);
        }
    }

    fn charge(&mut self, now: Instant, chore: Chore, bytes: usize, share: f64) -> Duration {
        let load = if now >= self.next_probe { LOAD_WHILE_PROBING } else { LOAD_MAX };
        // If more could arrive, a user who loads flat out would be getting it.
        let yields = self.is_user_loading && matches!(chore, Chore::Repair);
        let link = if yields { self.seen_bytes_per_second } else { self.link_bytes_per_second };
        let unused = self.others_bytes_per_second.map_or(0.0, |others| link * load - others);
        let rivals =
            (0..CHORES).filter(|&other| other != chore as usize && self.paid_at[other] > now).count();
        let rate = (unused / (1 + rivals) as f64).max(link * share);
        let paid_at = &mut self.paid_at[chore as usize];
        let late = (now - *paid_at).min(CATCH_UP_TIME_MAX);
        let price = Duration::from_secs_f64(bytes as f64 / rate);
        *paid_at = now + price.saturating_sub(late);
        price
    }

    fn refund(&mut self, chore: Chore, price: Duration) {
        let Instant(nanos) = &mut self.paid_at[chore as usize];
        *nanos = nanos.saturating_sub(price.as_nanos() as u64);
    }

    fn end_sample(&mut self, now: Instant, received_bytes: u64) {
        let next = Sample { began: now, received_bytes_before: received_bytes, own_bytes: 0 };
        let Sample { began, received_bytes_before, own_bytes } = std::mem::replace(&mut self.sample, next);
        let (seconds, bytes) = ((now - began).as_secs_f64(), received_bytes - received_bytes_before);
        let gain = bytes as f64 / seconds / self.link_bytes_per_second;
        let has_probed = began >= self.next_probe && self.others_bytes_per_second.is_some();
        self.link_bytes_per_second *= gain.max(1.0);
        self.seen_bytes_per_second = self.seen_bytes_per_second.max(bytes as f64 / seconds);
        let others = bytes.saturating_sub(own_bytes) as f64 / seconds;
        let mean = self.others_bytes_per_second.get_or_insert(others);
        *mean += (others - *mean) * SAMPLE_WEIGHT;

        if gain >= PROBE_GAIN_MIN {
            self.probe_backoff.reset();
        } else if has_probed {
            self.next_probe = now + self.probe_backoff.next_pause();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repair_yields_to_a_user_who_fills_a_link_that_is_slower_than_the_first_guess() {
        let (link_bytes_per_second, share) = (5e6, 1.0 / 64.0);
        let (mut now, mut state) = (Instant::default(), State::new(Instant::default(), 0));
        for second in 1..=3 {
            now = now + Duration::from_secs(1);
            state.observe(now, link_bytes_per_second as u64 * second, true);
        }
        let rate = 1e6 / state.charge(now, Chore::Repair, 1_000_000, share).as_secs_f64();
        assert!(rate <= link_bytes_per_second * share * 1.01, "repair took {rate} bytes a second");
    }
}
