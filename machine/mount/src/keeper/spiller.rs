//! The thread that moves spooled writes from memory to the disk. The keeper's own must never wait for a disk.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{io, process, thread};

use crate::connection::Connection;
use crate::shared::{Holder, Slot};
use crate::spill::Unspilled;

const EMPTYING_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Spiller {
    slots: Sender<(&'static Slot, Unspilled)>,
}

impl Spiller {
    pub fn start(connection: Arc<Connection>) -> io::Result<Spiller> {
        let (slots, queue) = mpsc::channel();
        thread::Builder::new().name("spiller".into()).spawn(move || {
            let Connection { shared, memory, spill, nodes_bell, .. } = &*connection;
            let spill_one = |(slot, _until_it_ends)| {
                shared.slots.spill(slot, Holder::Keeper(process::id()), memory, spill);
                nodes_bell.ring();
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
        Ok(Spiller { slots })
    }

    pub fn add(&self, slot: &'static Slot, bytes: Unspilled) {
        let _it_outlives_this = self.slots.send((slot, bytes));
    }
}
