//! Lending a thread real-time priority for a moment, so that it gets to let go of a page or to make its next write.
//!
//! Its policy and niceness are its program's own, and are not touched. Instead a **lender** of ours waits for a futex that names
//! it as the owner, and Linux passes the lender's priority on. Nothing that the thread starts inherits that.
//!
//! The lender may need a core, which that very thread can keep from it, to notice that its time is up. So a thread of a higher
//! priority takes the lender's away. The lender is noted in shared memory first, so that the keeper can do that for a dead node.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, PoisonError, Weak, mpsc};
use std::thread;
use std::time::Duration;

use rustix::thread::futex;
use rustix::time::{ClockId, Timespec, clock_gettime};

use super::callers::this_thread;
use super::errands::spawn;
use super::policy::{policy_of, set_policy};

const LOAN_TIME: Duration = Duration::from_micros(200);
const LENT_POLICY: i32 = libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK;
/// A lender waits without a limit for a thread that is stuck in its exit.
const LENDERS_PER_THREAD_MAX: usize = 64;

/// The lender that may have real-time priority, and the policy to give it. Zero for none.
#[repr(transparent)]
pub(crate) struct Hurried(AtomicU64);

/// It ends when this is dropped.
pub(crate) struct Loan {
    note: &'static Hurried,
    lender: u32,
    /// The lender does not end before this does, so its number goes to no other thread.
    _keeps_lender: mpsc::Sender<()>,
}

impl Drop for Loan {
    fn drop(&mut self) {
        set_policy(self.lender, libc::SCHED_OTHER, 0);
        self.note.0.store(0, SeqCst);
    }
}

impl Hurried {
    pub fn lend_to(&'static self, thread: u32) {
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        let _turn = ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner);
        if thread != 0 && outrank_loans() {
            if let Some(_loan) = self.begin_loan(thread, LOAN_TIME) {
                thread::sleep(LOAN_TIME);
            }
            set_policy(0, libc::SCHED_OTHER, 0);
        }
    }

    /// For a thread that [outranks loans](outrank_loans). The lender inherits that, and so begins at once.
    /// Only one loan can be noted at a time.
    pub fn begin_loan(&'static self, thread: u32, time_max: Duration) -> Option<Loan> {
        let counted = count_lender(thread)?;
        let ((tell, has_begun), (_keeps_lender, has_ended)) = (mpsc::channel(), mpsc::channel());
        let lend = move || {
            self.0.store(zerocopy::transmute!([this_thread(), libc::SCHED_OTHER.cast_unsigned()]), SeqCst);
            set_policy(0, LENT_POLICY, 1);
            _ = tell.send(this_thread());
            wait_for(thread, time_max);
            _ = has_ended.recv();
            drop(counted);
        };
        spawn(lend).ok()?;
        Some(Loan { note: self, lender: has_begun.recv().ok()?, _keeps_lender })
    }

    /// The note stays for a later call if the lender lacks its priority, since it may yet take that.
    pub fn end_loan(&self) {
        let note = self.0.load(SeqCst);
        let [lender, policy]: [u32; 2] = zerocopy::transmute!(note);
        if note != 0 && policy_of(lender) == LENT_POLICY {
            set_policy(lender, policy.cast_signed(), 0);
            let _or_there_is_another = self.0.compare_exchange(note, 0, SeqCst, SeqCst);
        }
    }
}

/// Puts this thread above every borrower. A container may forbid it.
pub(crate) fn outrank_loans() -> bool {
    set_policy(0, libc::SCHED_FIFO, 2)
}

/// A lender keeps this until it ends. `None` if `thread` has too many.
fn count_lender(thread: u32) -> Option<Arc<()>> {
    static LENDERS: Mutex<BTreeMap<u32, Weak<()>>> = Mutex::new(BTreeMap::new());
    let mut lenders = LENDERS.lock().unwrap_or_else(PoisonError::into_inner);
    lenders.retain(|_, them| them.strong_count() > 0);
    let counted = lenders.get(&thread).and_then(Weak::upgrade).unwrap_or_default();
    lenders.insert(thread, Arc::downgrade(&counted));
    Some(counted).filter(|it| Arc::strong_count(it) <= LENDERS_PER_THREAD_MAX)
}

/// If `thread` ends meanwhile, this one is given the futex, which Linux lets go of when it ends too.
fn wait_for(thread: u32, time_max: Duration) {
    let until = clock_gettime(ClockId::Monotonic) + Timespec::try_from(time_max).expect("it is short");
    let _times_out = futex::lock_pi2(&AtomicU32::new(thread), futex::Flags::empty(), Some(&until));
}
