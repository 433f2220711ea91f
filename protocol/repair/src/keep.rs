//! When to audit which slot.
//!
//! A slot is audited when it is given to this node, and the council is then told that it is filled. All are
//! audited whenever the node returns, because writers stop telling a node that is down or quarantined what it
//! has missed; when it is told of more than it can remember; and now and then regardless. A slot that is made
//! under this node's eyes, in a new group or a wider one, has missed nothing. Audits that fill no slot take turns,
//! or a cluster that starts would open every connection at once.
//!
//! A vacant slot is audited by one of its group's nodes, as if by an heir that has no room.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::select;
use larkfs_base::{Backoff, GroupId, NodeId};
use larkfs_host::Task;
use larkfs_map::{ClusterMap, Group, Petition};

use crate::Repair;
use crate::audit::Finding;
use crate::debt::Debt;

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(100);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(3);
/// Each audit lists the whole group, and a blocked one is repeated at once if any of the group's nodes comes or goes.
const BLOCKED_PAUSE: Duration = Duration::from_secs(120);
pub(crate) const AUDITS_AT_ONCE: usize = 2;
const ROUTINE_AUDIT_INTERVAL: Duration = Duration::from_secs(6 * 3600);

/// The slots of a group that `me` answers for.
fn charges(map: &ClusterMap, id: GroupId, group: &Group, me: NodeId) -> Vec<usize> {
    let Some(own) = group.slot_of(me) else { return Vec::new() };
    let up = || group.nodes().filter(|&node| map.is_up(node));
    let is_trustee = || up().nth(id.0 as usize % up().count().max(1)) == Some(me);
    (0..group.slots.len())
        .filter(|&slot| slot == own || group.slots[slot].is_vacant() && is_trustee())
        .collect()
}

/// The group's holders, each with whether it is up and whether it is expected back.
fn attendance(map: &ClusterMap, id: GroupId) -> Vec<(NodeId, bool, bool)> {
    let holders = map.group(id).into_iter().flat_map(|group| &group.slots).flat_map(|slot| slot.holders());
    holders.map(|node| (node, map.is_up(node), map.is_expected(node))).collect()
}

impl Repair {
    pub(crate) fn audit_all_slots(&self) {
        self.0.audits_wanted.notify();
    }

    pub(crate) async fn keep_slots(self) {
        let (view, host) = (&self.0.view, self.0.view.host());
        // Each with the group's version while its slot has yet to be filled. It starts over if that changes.
        let mut keepers: BTreeMap<(GroupId, usize), (Option<u64>, Task)> = BTreeMap::new();
        let mut seen = None;
        loop {
            let now_seen = (view.map().version, view.returned_at());
            if seen == Some(now_seen) {
                select(view.map_changed().notified(), view.lease_changed().notified()).await;
                continue;
            }
            let was_watching =
                seen.replace(now_seen).is_some_and(|(_, since)| since.is_some() && since == now_seen.1);
            if !was_watching {
                keepers.clear();
            }
            let mut old = std::mem::take(&mut keepers);
            let map = view.map();
            for (id, group) in map.each_group() {
                for slot in charges(&map, id, group, view.me()) {
                    let filling_under = group.slots[slot].previous.map(|_| group.version);
                    // A slot that has just been filled keeps its keeper.
                    let goes_on =
                        |&(was, _): &(Option<u64>, Task)| filling_under.is_none_or(|it| was == Some(it));
                    let is_whole = was_watching && filling_under.is_none() && !group.slots[slot].is_vacant();
                    let keeper = old.remove(&(id, slot)).filter(goes_on).map(|(_, keeper)| keeper);
                    let keeper =
                        keeper.unwrap_or_else(|| host.spawn_scoped(self.clone().keep(id, slot, is_whole)));
                    keepers.insert((id, slot), (filling_under, keeper));
                }
            }
        }
    }

    async fn keep(self, id: GroupId, slot: usize, is_whole: bool) {
        let (view, host) = (&self.0.view, self.0.view.host());
        let rest = async |wanted| _ = host.timeout(host.jitter(ROUTINE_AUDIT_INTERVAL), wanted).await;
        if is_whole {
            rest(self.0.audits_wanted.notified()).await;
        }
        if view.map().group(id).is_some_and(|group| group.slots[slot].previous.is_some()) {
            // What it has kept from an earlier turn at the slot may have died since.
            self.0.store.list(id, None, usize::MAX).into_iter().for_each(|it| self.0.unclaimed.borrow()(it));
        }
        let debt = Debt::new(view, &self.0.store);
        debt.reset(view.map().group(id).map_or(0, |group| self.doubt_of(group, slot)), [].iter());
        loop {
            let (mut backoff, wanted) =
                (Backoff::new(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX), self.0.audits_wanted.notified());
            loop {
                let is_filling =
                    view.map().group(id).is_some_and(|group| group.slots[slot].previous.is_some());
                let turn = if is_filling { None } else { Some(self.0.audits.take(1).await) };
                let Some(group) = view.map().group(id).cloned() else { return };
                let before = attendance(&view.map(), id);
                let finding = self.audit(id, &group, slot, &debt).await;
                drop(turn);
                tracing::debug!(%id, slot, ?finding, "audited a slot");
                if matches!(finding, Finding::Whole | Finding::LikelyWhole) {
                    self.announce_filled(id, &group, slot).await;
                }
                if finding == Finding::Whole {
                    break;
                }
                if finding == Finding::Blocked {
                    let changed = view.map_changed().wait_until(|| attendance(&view.map(), id) != before);
                    let _or_look_anyway = host.timeout(host.jitter(BLOCKED_PAUSE), changed).await;
                    backoff.reset();
                }
                host.sleep(host.jitter(backoff.next_pause())).await;
            }
            debt.reset(0, [].iter());
            rest(wanted).await;
        }
    }

    /// Returns once the map shows the slot as filled.
    async fn announce_filled(&self, id: GroupId, audited: &Group, slot: usize) {
        let (view, host) = (&self.0.view, self.0.view.host());
        let is_filled = || {
            let map = view.map();
            map.group(id).and_then(|group| group.slots.get(slot)).is_none_or(|slot| slot.previous.is_none())
        };
        let petition = Petition::SlotFilled { group: id, version: audited.version, slot };
        let mut backoff = Backoff::new(RETRY_PAUSE_MIN * 5, RETRY_PAUSE_MAX);
        while !is_filled() {
            let _the_map_will_tell = view.petition(&petition).await;
            view.map_wanted().notify();
            let _or_ask_again =
                host.timeout(backoff.next_pause(), view.map_changed().wait_until(is_filled)).await;
        }
    }
}
