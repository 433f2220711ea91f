//! Finding out whether a failing disk still fails.
//!
//! Nobody reads from a node that is quarantined. So its errors would stop, it would be taken back, and its readers
//! would meet them again. Instead it goes on reading a few of its own fragments, whose errors count like any others.
//!
//! It does the same after any failed read, until one succeeds. Otherwise a disk that fails every read would be found out
//! only if its readers happened to come often enough.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use larkfs_map::Ailment;
use rand::seq::IteratorRandom;

use crate::Store;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Of a group's first fragments, from which each sample is drawn.
const CANDIDATES_MAX: usize = 256;

impl Store {
    pub(crate) async fn sample_while_failing(self) {
        let (view, host) = (&self.0.view, self.0.view.host());
        loop {
            let is_failing = || view.map().ailment_of(view.me()) == Some(Ailment::FailingDisk);
            let quarantined = pin!(view.map_changed().wait_until(is_failing));
            select(quarantined, pin!(self.0.read_failed.wait_until(|| self.0.has_last_read_failed.get())))
                .await;
            let sample = host.random(|random| {
                let group = self.groups().into_iter().choose(random)?;
                self.list(group, None, CANDIDATES_MAX).into_iter().choose(random)
            });
            match sample {
                Some(fragment) => drop(self.read(fragment, 0..fragment.blocks()).await),
                None => self.0.has_last_read_failed.set(false),
            }
            host.sleep(SAMPLE_INTERVAL).await;
        }
    }
}
