//! The thread that moves spooled writes from memory to the disk. The keeper's own must never wait for a disk.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{io, process, thread};

use crate::connection::Connection;
use crate::shared::{Holder, Slot};

const BACKLOG_MAX: usize = 32;
const EMPTYING_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Spiller {
    slots: Sender<&'static Slot>,
    backlog: Arc<AtomicUsize>,
}

impl Spiller {
    pub fn start(connection: Arc<Connection>) -> io::Result<Spiller> {
        let ((slots, queue), backlog) = (mpsc::channel(), Arc::<AtomicUsize>::default());
        let spiller = Spiller { slots, backlog: backlog.clone() };
        thread::Builder::new().name("spiller".into()).spawn(move || {
            let Connection { shared, memory, spill, nodes_bell, .. } = &*connection;
            let spill_one = |slot| {
                shared.slots.spill(slot, Holder::Keeper(process::id()), memory, spill);
                nodes_bell.ring();
                backlog.fetch_sub(1, SeqCst);
            };
            for first in &queue {
                spill_one(first);
                loop {
                    match queue.recv_timeout(EMPTYING_INTERVAL) {
                        Ok(slot) => spill_one(slot),
                        Err(RecvTimeoutError::Disconnected) => return,
                        Err(_) if shared.slots.in_use().any(Slot::is_spilled) => {}
                        Err(_) => break,
                    }
                }
                // Nobody else frees the bytes of killed programs.
                let _or_next_time = spill.0.set_len(0);
            }
        })?;
        Ok(spiller)
    }

    pub fn add(&self, slot: &'static Slot) {
        self.backlog.fetch_add(1, SeqCst);
        let _it_outlives_this = self.slots.send(slot);
    }

    pub fn is_behind(&self) -> bool {
        self.backlog.load(SeqCst) > BACKLOG_MAX
    }
}
