//! A thread for each notice, since any one of them may block for as long as the node is stopped.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

const THREADS_MAX: usize = 256;
const LOOK_INTERVAL: Duration = Duration::from_millis(2);
const STACK_BYTES: usize = 64 * larkfs_base::KIB;

#[derive(Default)]
pub(super) struct Threads(Arc<()>);

impl Threads {
    pub fn busy(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }

    pub fn are_all_busy(&self) -> bool {
        self.busy() >= THREADS_MAX
    }

    pub fn await_spare(&self) {
        while self.are_all_busy() {
            thread::sleep(LOOK_INTERVAL);
        }
    }

    pub fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        let counted = self.0.clone();
        let spawned = thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
            work();
            drop(counted);
        });
        // The node starts another guard, and gives it the orders that are not yet done.
        spawned.expect("a guard without threads is of no use");
    }
}
