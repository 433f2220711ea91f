//! Starting thousands of threads within a lapse's margin.
//!
//! The standard library maps and guards two stacks for each thread. All of that takes the process's one lock on its memory,
//! and interrupts every core that it runs on. These threads have their stacks in one allocation, and make one system call.

use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::ptr;

/// Only the two or three pages that are used take memory. Nothing guards its end, so a job must not recurse.
const STACK_BYTES: usize = 64 * 1024;

#[repr(align(4096))]
struct Stack(#[expect(dead_code, reason = "only its thread uses it")] [u8; STACK_BYTES]);

/// Runs each of `jobs` on a thread of its own, once in each of `rounds`, and calls `after_round` when a round has been started.
/// It returns once all have ended. A job for which no thread can be had is left out.
#[expect(unsafe_code)]
pub(super) fn run_apart<F: Fn() + Sync>(jobs: &[F], rounds: usize, mut after_round: impl FnMut(usize)) {
    extern "C" fn begin<F: Fn()>(job: *mut c_void) -> *mut c_void {
        // SAFETY: it is one of `jobs`, which may be shared and outlives this thread.
        unsafe { (*job.cast::<F>())() };
        ptr::null_mut()
    }
    let mut stacks = Box::<[Stack]>::new_uninit_slice(jobs.len() * rounds);
    let mut threads = scopeguard::guard(Vec::new(), |threads| {
        // SAFETY: each was started below, and is joined only here.
        threads.into_iter().for_each(|it| _ = unsafe { libc::pthread_join(it, ptr::null_mut()) })
    });
    let mut unused = stacks.iter_mut();
    for round in 0..rounds {
        for (job, stack) in jobs.iter().zip(&mut unused) {
            let (mut terms, mut thread) = (MaybeUninit::uninit(), 0);
            let job = ptr::from_ref(job).cast_mut().cast();
            // SAFETY: the stack is this thread's alone, and `threads` is dropped before `stacks`.
            unsafe {
                libc::pthread_attr_init(terms.as_mut_ptr());
                if libc::pthread_attr_setstack(terms.as_mut_ptr(), stack.as_mut_ptr().cast(), STACK_BYTES)
                    == 0
                    && libc::pthread_create(&mut thread, terms.as_ptr(), begin::<F>, job) == 0
                {
                    threads.push(thread);
                }
                libc::pthread_attr_destroy(terms.as_mut_ptr());
            }
        }
        after_round(round);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    #[test]
    fn all_jobs_of_all_rounds_run_at_once_and_are_waited_for() {
        let (all_began, sum) = (&Barrier::new(2 * 20 + 1), &AtomicUsize::new(0));
        let jobs =
            Vec::from_iter((1..=20).map(|it| move || _ = (all_began.wait(), sum.fetch_add(it, SeqCst))));
        run_apart(&jobs, 2, |round| _ = (round == 1).then(|| all_began.wait()));
        assert_eq!(sum.load(SeqCst), 2 * 210);
    }
}
