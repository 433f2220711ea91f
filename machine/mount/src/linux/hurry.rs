//! Lending a thread real-time priority for a moment, so that it gets to let go of a page.
//!
//! The loan is noted in shared memory first. If the node dies or freezes over it, the keeper or the next node ends it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use super::policy::{policy_of, set_policy};

const LOAN_TIME: Duration = Duration::from_micros(200);
const LENT_POLICY: i32 = libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK;

/// The thread that may have the loan, and its own policy. Zero for none.
#[repr(transparent)]
pub(crate) struct Hurried(AtomicU64);

impl Hurried {
    pub fn lend_to(&self, thread: u32) {
        // Otherwise one loan could be taken for the thread's own policy.
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        let (_turn, own) = (ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner), policy_of(thread));
        let is_ordinary = matches!(
            own & !libc::SCHED_RESET_ON_FORK,
            libc::SCHED_OTHER | libc::SCHED_BATCH | libc::SCHED_IDLE
        );
        // The thread may take this very core, and must not keep its loan from ending.
        if thread != 0 && is_ordinary && set_policy(0, libc::SCHED_FIFO, 2) {
            self.0.store(zerocopy::transmute!([thread, own.cast_unsigned()]), SeqCst);
            set_policy(thread, LENT_POLICY, 1);
            thread::sleep(LOAN_TIME);
            set_policy(thread, own, 0);
            self.0.store(0, SeqCst);
            set_policy(0, libc::SCHED_OTHER, 0);
        }
    }

    /// The note stays for a later call if the thread has no loan, since a dying node may yet make it.
    pub fn end_loan(&self) {
        let note = self.0.load(SeqCst);
        let [thread, own]: [u32; 2] = zerocopy::transmute!(note);
        if note != 0 && policy_of(thread) == LENT_POLICY {
            set_policy(thread, own.cast_signed(), 0);
            let _or_there_is_another = self.0.compare_exchange(note, 0, SeqCst, SeqCst);
        }
    }
}
