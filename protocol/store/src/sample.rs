//! Finding out whether a failing disk still fails.
//!
//! Nobody reads from a node that is quarantined. So its errors would stop, it would be taken back, and its readers
//! would meet them again. Instead it goes on reading a few of its own fragments, whose errors count like any others.

use std::time::Duration;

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
            view.map_changed().wait_until(is_failing).await;
            let sample = host.random(|random| {
                let group = self.groups().into_iter().choose(random)?;
                self.list(group, None, CANDIDATES_MAX).into_iter().choose(random)
            });
            if let Some(fragment) = sample {
                let _damage_is_reported_for_mending = self.read(fragment, 0..fragment.blocks()).await;
            }
            host.sleep(SAMPLE_INTERVAL).await;
        }
    }
}
