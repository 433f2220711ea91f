//! The term of a lease, and every time that depends on it.
//!
//! Several crates wait for a lease to end, or must act before one lapses. Their times are all derived here, so that the
//! term can be changed in one place. The build fails if a change breaks an order that one of them relies on.

use std::time::Duration;

/// How long a seat of the council stands by a grant, from when it received the request.
pub const TERM: Duration = Duration::from_secs(2);
/// How long a holder relies on a grant, from when it sent the request. The rest of the term allows for clocks whose
/// rates differ by up to 5%.
pub const TERM_HELD: Duration = percent(TERM, 95);

/// How often a holder asks for a renewal.
pub const RENEWAL_INTERVAL: Duration = percent(TERM, 20);
/// A round of renewals that no majority has granted by then is repeated.
pub const RENEWAL_RETRY_INTERVAL: Duration = percent(RENEWAL_INTERVAL, 50);
/// After this long without a renewal, a node raises the priority of the threads that the renewal may be waiting for.
pub const RENEWAL_OVERDUE: Duration = percent(RENEWAL_INTERVAL, 150);
/// By then a report or a new map has travelled with the renewals, even if one round was lost.
pub const NEWS_TIME: Duration = percent(RENEWAL_INTERVAL, 250);

/// A chair that is silent for this long is replaced, so that its successor is in place when its lease runs out.
pub const CHAIR_SILENCE_MAX: Duration = percent(TERM, 35);
/// Status mentions a member that has not renewed for this long.
pub const SILENCE_REPORTED_AFTER: Duration = percent(TERM, 60);
/// A council that was silent for this long may have let healthy nodes' leases lapse.
pub const COUNCIL_HICCUP: Duration = percent(TERM, 75);
/// How long those nodes then have to renew, before any lease is ended.
pub const HICCUP_GRACE: Duration = percent(TERM, 300);

/// The kernel is given no size of an open file when less than this is left of the lease.
pub const KERNEL_SIZE_LEFT_MIN: Duration = Duration::from_millis(700);
/// Emptying the kernel's caches begins this long before the lease lapses, which is enough for some gigabytes of pages.
pub const KERNEL_DROP_LEAD: Duration = Duration::from_millis(300);

/// By this long after a node has died, the council has ended its lease and the others have heard.
pub const ENDED_AFTER_DEATH: Duration = TERM.saturating_add(Duration::from_millis(500));
/// A holder that still has its lease after leaving a recall unanswered for this long is alive, but cannot be reached.
pub const UNREACHABLE_AFTER: Duration = TERM.saturating_add(Duration::from_secs(1));
/// How long a client waits for a manager's answer, which may itself have to wait for a lease to end.
pub const MANAGER_ANSWER_MAX: Duration = percent(UNREACHABLE_AFTER, 200);

// A holder stops relying on its lease before any seat stops standing by it.
const _: () = assert!(is_rising(&[TERM_HELD, TERM]));
// A holder has several tries at a renewal, and help, before anybody takes it for silent.
const _: () = assert!(is_rising(&[
    RENEWAL_RETRY_INTERVAL,
    RENEWAL_INTERVAL,
    RENEWAL_OVERDUE,
    CHAIR_SILENCE_MAX,
    NEWS_TIME,
    SILENCE_REPORTED_AFTER,
    COUNCIL_HICCUP,
    TERM_HELD
]));
// The kernel's caches stay in use while renewals are on time, or even one round late, and are emptied before a lapse.
const _: () =
    assert!(is_rising(&[KERNEL_DROP_LEAD, KERNEL_SIZE_LEFT_MIN, TERM_HELD.saturating_sub(NEWS_TIME)]));
// Whoever waits for a dead node's lease to end waits long enough, and is given that time by its own caller.
const _: () = assert!(is_rising(&[TERM, ENDED_AFTER_DEATH, UNREACHABLE_AFTER, MANAGER_ANSWER_MAX]));

const fn percent(whole: Duration, percent: u64) -> Duration {
    Duration::from_millis(whole.as_millis() as u64 * percent / 100)
}

const fn is_rising(times: &[Duration]) -> bool {
    match times {
        [first, rest @ ..] if !rest.is_empty() => first.as_nanos() < rest[0].as_nanos() && is_rising(rest),
        _ => true,
    }
}
