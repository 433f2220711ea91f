//! Lending a thread real-time priority for a moment, so that it gets to let go of a page.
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

impl Hurried {
    pub fn lend_to(&'static self, thread: u32) {
        /// Counts the lenders that have yet to end. Its lock also keeps loans apart, since only one can be noted.
        static LENDERS: Mutex<BTreeMap<u32, Weak<()>>> = Mutex::new(BTreeMap::new());
        let mut lenders = LENDERS.lock().unwrap_or_else(PoisonError::into_inner);
        lenders.retain(|_, them| them.strong_count() > 0);
        let counted = lenders.get(&thread).and_then(Weak::upgrade).unwrap_or_default();
        lenders.insert(thread, Arc::downgrade(&counted));
        let may_lend = thread != 0 && Arc::strong_count(&counted) <= LENDERS_PER_THREAD_MAX;
        // The lender inherits this, and so begins at once.
        if may_lend && set_policy(0, libc::SCHED_FIFO, 2) {
            self.lend_through_new_thread(thread, counted);
            set_policy(0, libc::SCHED_OTHER, 0);
        }
    }

    fn lend_through_new_thread(&'static self, thread: u32, counted: Arc<()>) {
        let ((tell, has_begun), (_keeps_its_number, has_ended)) = (mpsc::channel(), mpsc::channel::<()>());
        let lend = move || {
            self.0.store(zerocopy::transmute!([this_thread(), libc::SCHED_OTHER.cast_unsigned()]), SeqCst);
            set_policy(0, LENT_POLICY, 1);
            _ = tell.send(this_thread());
            wait_for(thread);
            _ = has_ended.recv();
            drop(counted);
        };
        if let Some(lender) = spawn(lend).ok().and_then(|()| has_begun.recv().ok()) {
            thread::sleep(LOAN_TIME);
            set_policy(lender, libc::SCHED_OTHER, 0);
            self.0.store(0, SeqCst);
        }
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

/// If `thread` ends meanwhile, this one is given the futex, which Linux lets go of when it ends too.
fn wait_for(thread: u32) {
    let until = clock_gettime(ClockId::Monotonic) + Timespec::try_from(LOAN_TIME).expect("it is short");
    let _times_out = futex::lock_pi2(&AtomicU32::new(thread), futex::Flags::empty(), Some(&until));
}
