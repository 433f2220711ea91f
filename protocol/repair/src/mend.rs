//! Restoring one fragment, at a pace that users do not notice; and doing so for those reported bad.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::MIB;
use larkfs_host::Class;
use larkfs_map::Missing;
use larkfs_stripe::Fragment;

use crate::{FetchError, Repair, fetch};

/// Each needs up to eight times its size in memory while it is rebuilt.
pub const RESTORING_BYTES_MAX: usize = 2 * MIB;
pub const RESTORES_AT_ONCE: usize = 8;
/// A busy node rests this many times as long as it worked.
const REST_FACTOR: u32 = 15;
const REST_MAX: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
const RETRIES_KEPT_MAX: usize = 65_536;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Routine,
    /// The segment has no parity to spare.
    Pressing,
}

impl Repair {
    /// Returns false if it should be tried again.
    pub(crate) async fn restore(&self, fragment: Fragment, urgency: Urgency) -> bool {
        let (view, store, host) = (&self.0.view, &self.0.store, self.0.view.host());
        let mut gentle_turn = None;
        if urgency == Urgency::Routine && store.is_busy() {
            gentle_turn = Some(self.0.gentle_turn.take(1).await);
        }
        let room = self.0.restoring.take(fragment.bytes()).await;
        if !store.owns(fragment) || store.is_sound(fragment).await {
            return true;
        }
        if !self.has_room_for(fragment) {
            // One block tells whether the segment still exists.
            let is_gone =
                matches!(fetch(view, fragment, 0..1, Class::Background).await, Err(FetchError::TooLittle));
            if !is_gone {
                self.note_lack_of_room(fragment);
            }
            return is_gone;
        }
        store.pay_for_upkeep(fragment.segment.len as usize).await;
        let began = host.now();
        let blocks = match fetch(view, fragment, 0..fragment.blocks(), Class::Background).await {
            Ok(blocks) => blocks,
            Err(FetchError::TooLittle) => return true,
            Err(FetchError::Unavailable) => return false,
        };
        let is_restored = store.restore(blocks).await.is_ok();
        if is_restored {
            tracing::debug!(segment = %fragment.segment.id, fragment.index, "restored a fragment");
            host.meters().add("repair_fragments_restored", 1);
            host.meters().add("repair_restored_bytes", fragment.bytes() as u64);
        }
        drop(room);
        if let Some(turn) = gentle_turn.filter(|_| store.is_busy()) {
            let rest = host.sleep(((host.now() - began) * REST_FACTOR).min(REST_MAX));
            host.spawn(async move {
                rest.await;
                drop(turn);
            });
        }
        is_restored
    }

    pub(crate) async fn mend_suspects(self) {
        let (store, host) = (&self.0.store, self.0.view.host());
        let missing = Missing::new(&self.0.view, 0);
        let mut suspects = BTreeSet::new();
        loop {
            if suspects.is_empty() {
                suspects = store.take_suspects().await;
            } else {
                // Trying may itself report damage, so the pause is not cut short by reports.
                host.sleep(RETRY_PAUSE).await;
                suspects
                    .extend(host.timeout(Duration::ZERO, store.take_suspects()).await.unwrap_or_default());
            }
            missing.set(suspects.len() as u64);
            let mut attempts = stream::iter(std::mem::take(&mut suspects))
                .map(async |fragment| (fragment, self.restore(fragment, Urgency::Routine).await))
                .buffer_unordered(RESTORES_AT_ONCE);
            while let Some((fragment, is_settled)) = attempts.next().await {
                if !is_settled && suspects.len() < RETRIES_KEPT_MAX {
                    suspects.insert(fragment);
                } else {
                    missing.set(missing.get() - 1);
                }
            }
            if suspects.is_empty() {
                host.sleep(RETRY_PAUSE / 10).await;
            }
        }
    }
}
