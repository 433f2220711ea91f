//! Restoring one fragment, at a pace that users do not notice; and doing so for those reported bad.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use larkfs_base::MIB;
use larkfs_host::Class;
use larkfs_map::ClusterMap;
use larkfs_store::{SUSPECTS_MAX, slot_of};
use larkfs_stripe::{Blocks, Fragment};

use crate::debt::{Debt, Need, Want};
use crate::room::Answer;
use crate::{Chore, FetchError, Pace, Repair, Stage, fetch_at, slices};

/// Each needs up to eight times its size in memory while it is rebuilt.
pub const RESTORING_BYTES_MAX: usize = 2 * MIB;
const RESTORES_AT_ONCE: usize = 8;
/// About sixteen nodes rebuild a lost one. This share of a busy link each makes 1.25% of all the cluster's links,
const SHARE_PER_MEMBER: f64 = 0.0125 / 16.0;
/// but no user is slowed by more than this.
const SHARE_MAX: f64 = 1.0 / 8.0;
const SHARE_MIN: f64 = 1.0 / 64.0;
const PRESSING_SHARE: f64 = 0.5;
const RETRY_PAUSE: Duration = Duration::from_secs(2);

impl Repair {
    /// Takes the worst first, and settles each in `debt`. Returns those that should be tried again.
    pub(crate) async fn restore_all(&self, mut wants: Vec<Want>, debt: &Debt) -> Vec<Want> {
        wants.sort();
        let attempts = stream::iter(wants).map(async |want| match self.restore(want).await {
            true => {
                debt.settle(want);
                None
            }
            false => Some(want),
        });
        attempts.buffer_unordered(RESTORES_AT_ONCE).filter_map(std::future::ready).collect().await
    }

    /// Returns false if it should be tried again.
    async fn restore(&self, want @ Want { need, fragment }: Want) -> bool {
        if need == Need::Blocked {
            return false;
        }
        let (store, host) = (&self.0.store, self.0.view.host());
        let budget = if need == Need::Pressing { &self.0.rescuing } else { &self.0.restoring };
        let _memory = loop {
            let memory = budget.take(fragment.bytes()).await;
            if need != Need::Rewrite {
                if !store.owns(fragment) || store.is_sound(fragment).await {
                    return true;
                }
                if store.has_room_to_restore(fragment)
                    || self.0.shortage.has_lasted(host.now()) && store.has_room_in_margin(fragment)
                {
                    break memory;
                }
            }
            drop(memory);
            match self.ask_for_room(fragment).await {
                Answer::LookAgain => {}
                Answer::SegmentIsGone => {
                    self.report_unrestorable(fragment.segment);
                    return true;
                }
                Answer::NoRoom => return false,
            }
        };
        if matches!(need, Need::Rebuild | Need::Copy) {
            self.take_turn_with_users(fragment).await;
        }
        let mut was_live = false;
        let blocks = loop {
            let error = match self.gather(want).await {
                Ok(blocks) => break blocks,
                Err(error) => error,
            };
            // Any other want counts as missing already.
            if need == Need::Copy {
                match self.0.absences.stage_of(fragment.segment).await {
                    Stage::Garbage => return true,
                    Stage::Uncommitted => return false,
                    // Its writer may still have been sending it.
                    Stage::Live if !std::mem::replace(&mut was_live, true) => continue,
                    Stage::Live => {}
                }
            }
            self.report_unrestorable(fragment.segment);
            return error == FetchError::TooLittle;
        };
        let is_restored = store.restore(blocks).await.is_ok();
        if is_restored {
            self.0.shortage.note_restored(host.now());
            tracing::debug!(segment = %fragment.segment.id, fragment.index, "restored a fragment");
            host.meters().add("repair_fragments_restored", 1);
            host.meters().add("repair_restored_bytes", fragment.bytes() as u64);
        }
        is_restored
    }

    async fn gather(&self, Want { need, fragment }: Want) -> Result<Blocks, FetchError> {
        let view = &self.0.view;
        let sources = if need == Need::Copy { 1 } else { fragment.segment.layout.data_fragments() };
        let routine_share =
            (SHARE_PER_MEMBER * view.map().stores().count() as f64).clamp(SHARE_MIN, SHARE_MAX);
        let (chore, class, share) = match need {
            Need::Pressing => (Chore::Rescue, Class::Read, PRESSING_SHARE),
            _ => (Chore::Repair, Class::Background, routine_share),
        };
        self.0.store.pay_for_upkeep(fragment.bytes() * sources).await;
        let pace = Some(Pace { intake: &self.0.intake, chore, share });
        let slices = slices(0..fragment.blocks()).map(|blocks| fetch_at(view, fragment, blocks, class, pace));
        try_join_all(slices).await?.into_iter().reduce(Blocks::joined).ok_or(FetchError::TooLittle)
    }

    pub(crate) async fn mend_suspects(self) {
        let (store, host) = (&self.0.store, self.0.view.host());
        let debt = Debt::new(&self.0.view, store);
        let want = |fragment: Fragment| Want {
            fragment,
            need: match store.has(fragment) {
                true => Need::Damaged,
                false if is_out_of_reach(&self.0.view.map(), fragment) => Need::Blocked,
                false => Need::Rebuild,
            },
        };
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
            // Some may have been dropped, as when a disk has been full for long.
            if suspects.len() >= SUSPECTS_MAX {
                self.audit_all_slots();
            }
            let wants: Vec<Want> = suspects.into_iter().map(want).collect();
            debt.reset(0, wants.iter());
            let left = self.restore_all(wants, &debt).await;
            suspects = left.iter().map(|want| want.fragment).take(SUSPECTS_MAX).collect();
            if suspects.is_empty() {
                host.sleep(RETRY_PAUSE / 10).await;
            }
        }
    }
}

/// Whether the map shows that the fragment cannot be rebuilt until a node returns.
fn is_out_of_reach(map: &ClusterMap, fragment: Fragment) -> bool {
    let is_held =
        |it: Fragment| slot_of(map, it).is_some_and(|slot| map.is_up(slot.previous.unwrap_or(slot.node)));
    let sources = Fragment::all_of(fragment.segment).filter(|&other| other != fragment && is_held(other));
    map.group(fragment.segment.group).is_some_and(|group| map.waits_for_nodes(group))
        && sources.count() < fragment.segment.layout.data_fragments()
}
