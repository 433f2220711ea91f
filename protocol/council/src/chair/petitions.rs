//! Ruling on what the other parts and the operator ask for.

use std::rc::Rc;

use larkfs_base::{GroupId, NodeId};
use larkfs_map::{DatedPetition, Edit, LeaseState, Petition, Role, Ruling, Standing};

use super::Chair;
use super::losses::{may_have_lost_data, suspect_groups, write_off};
use super::turns::end_unused_turn;
use crate::lease::TERM;
use crate::ledger::Draft;
use crate::placement::stores_needed_beside;

impl Chair {
    pub(super) async fn rule_on_dated(self: Rc<Self>, dated: DatedPetition) -> Option<Ruling> {
        let DatedPetition { petition, lease } = dated;
        if self.draft.borrow().map().is_live(lease) {
            return self.rule_on(lease.node, petition).await;
        }
        // A deposed chair may not know of the lease yet.
        self.commit().await?;
        Some(Ruling::Denied("the node that was asked has been away since: ask again".into()))
    }

    pub(super) async fn rule_on(self: Rc<Self>, petitioner: NodeId, petition: Petition) -> Option<Ruling> {
        let now = self.local.host().now();
        let has_just_resumed =
            |node| self.confirmed_at.borrow().get(&node).is_some_and(|&at| now < at + TERM);
        let symptoms = self.local.seat.symptoms(now);
        let has_sick_link = |node| symptoms.get(&node).is_some_and(|ailment| ailment.is_of_link());
        match petition {
            Petition::EndLease(_) | Petition::EndLeaseIfStillSick(_) if has_sick_link(petitioner) => {
                return Some(Ruling::Denied("to a node whose link is sick, healthy nodes look deaf".into()));
            }
            Petition::EndLeaseIfStillSick(lease) if !has_sick_link(lease.node) => {
                return Some(Ruling::Denied("its link works again".into()));
            }
            Petition::EndLease(lease) if has_just_resumed(lease.node) => {
                return Some(Ruling::Denied("it may have been away when it did not answer".into()));
            }
            Petition::ConfirmLease(lease) if self.draft.borrow().map().is_live(lease) => {
                self.confirmed_at.borrow_mut().insert(lease.node, now);
            }
            _ => {}
        }
        let edits_shards = matches!(petition, Petition::WriteOff(_));
        let ruling = self.decide(petition);
        if edits_shards && ruling == Ruling::Granted {
            self.plans.borrow_mut().shards_edited = self.draft.borrow().next_version();
        }
        self.commit().await?;
        Some(ruling)
    }

    fn decide(&self, petition: Petition) -> Ruling {
        let draft = &mut *self.draft.borrow_mut();
        let outcome = match petition {
            Petition::EndLease(lease) | Petition::EndLeaseIfStillSick(lease) => {
                if draft.map().is_live(lease) {
                    tracing::warn!(%lease, "ending the lease of a node that does not answer its managers");
                    draft.edit_member(lease.node, |member| member.lease_state = LeaseState::Ending);
                }
                Ok(())
            }
            Petition::ConfirmLease(lease) => {
                draft.map().is_live(lease).then_some(()).ok_or_else(|| format!("{lease} is being ended"))
            }
            Petition::SlotFilled { group, version, slot } => fill(draft, group, version, slot),
            Petition::Drain { node, draining } => drain(draft, node, draining),
            Petition::Forget(node) => return self.inquiry.borrow_mut().forget(draft, node),
            Petition::WriteOff(nodes) => write_off(draft, nodes),
            Petition::ConfirmShards { count } => (draft.map().shards.len() == count)
                .then_some(())
                .ok_or_else(|| "shards have been added".into()),
            Petition::NamesAgree { doubted_at } => {
                if draft.map().names_doubted_at == Some(doubted_at) {
                    draft.edit(Edit::NamesDoubted(None));
                }
                Ok(())
            }
            Petition::Restarting(lease, is_restarting) => (draft.map().is_live(lease))
                .then(|| {
                    self.turns.borrow_mut().renew_restart(lease);
                    draft.edit_member(lease.node, |member| member.is_restarting = is_restarting)
                })
                .ok_or_else(|| format!("{lease} is being ended")),
            Petition::Allot { shard, known, wanted } => {
                let is_next = draft.map().shard(shard).is_some()
                    && draft.map().allotments.get(&shard) == known.as_ref();
                is_next
                    .then(|| draft.edit(Edit::Allotment(shard, wanted)))
                    .ok_or_else(|| format!("{shard} has other serials"))
            }
            Petition::TakeTurns(nodes) => self.grant_turns(draft, &nodes),
            Petition::TakeIdleTurns(nodes) => self.grant_idle_turns(draft, &nodes),
            Petition::GiveUpTurns(nodes) => {
                nodes.into_iter().for_each(|node| end_unused_turn(draft, node));
                Ok(())
            }
        };
        outcome.map_or_else(Ruling::Denied, |()| Ruling::Granted)
    }
}

fn fill(draft: &mut Draft, id: GroupId, version: u64, slot: usize) -> Result<(), String> {
    let group = draft.map().group(id).filter(|group| group.version == version);
    let mut group = group.ok_or_else(|| format!("{id} has changed since version {version}"))?.clone();
    let was_at_risk = may_have_lost_data(draft.map(), &group);
    if let Some(previous) = group.slots.get_mut(slot).and_then(|slot| slot.previous.take()) {
        if !draft.map().is_up(previous) || was_at_risk {
            group.note_former_holder(draft.map(), previous);
        }
        draft.edit(Edit::Group(id, group));
        // From now on the group looks whole, though the slot's node may have failed to rebuild some fragments.
        suspect_groups(draft, |map, other, _| other == id && was_at_risk && !map.is_up(previous));
    }
    Ok(())
}

fn drain(draft: &mut Draft, node: NodeId, draining: bool) -> Result<(), String> {
    let map = draft.map();
    let member = map.members.get(&node).ok_or_else(|| format!("there is no node {node}"))?;
    if matches!(member.standing, Standing::Joining | Standing::Lost) {
        return Err(format!("{node} is not serving, and is given no duties anyway"));
    }
    if !draining && member.role == Role::Cache {
        return Err(format!("{node} has the role of a cache: restart it with `--role store`"));
    }
    if let Some(needed) = stores_needed_beside(map, node).filter(|_| draining && !member.is_cache()) {
        return Err(format!("stripe groups need {needed} serving nodes beside {node}: add one first"));
    }
    tracing::info!(%node, name = member.name, draining, "an operator has changed whether a node is drained");
    let standing = if draining { Standing::Draining } else { Standing::Serving };
    draft.edit_member(node, |member| member.standing = standing);
    Ok(())
}
