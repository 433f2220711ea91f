//! Checking, while the cluster runs, that every name has its inode and every pointer its stripe.
//!
//! Nothing is held still, so a file that is deleted or moved by the cleaner between two looks can seem
//! broken. Whatever seems so is looked at again from its name on, and reported only if that agrees.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::{Ino, NodeId, Segment, ShardId};
use larkfs_meta::{Attr, Entry, Kind, Name, Refusal, SegmentState, Verify};
use larkfs_shard::Link;
use larkfs_store::ask_holders;
use larkfs_stripe::Fragment;
use serde::{Deserialize, Serialize};

use crate::inspect::ENTRIES_PER_STEP_MAX;
use crate::{CALL_TIME_MAX, Operator, OperatorError};

/// Long enough for a save's last fragment to have landed.
pub(crate) const SECOND_LOOK_AFTER: Duration = Duration::from_millis(300);
const VERIFY_TIME_MAX: Duration = Duration::from_secs(15);

/// From best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Safe,
    /// Readable, with fewer spare fragments than it should have.
    ReducedRedundancy,
    /// Not readable until nodes that are down return.
    Unavailable,
    /// Not readable even if they do.
    Lost,
    /// The name leads to no inode, or to one of another kind.
    Dangling,
}

/// Where in the tree a check goes on.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub dir: Ino,
    pub after: Option<Name>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    pub name: Name,
    pub entry: Entry,
    pub condition: Condition,
}

impl Finding {
    /// Whether it is a directory whose names cannot be listed for now.
    pub fn hides_files(&self) -> bool {
        self.entry.kind == Kind::Directory && self.condition == Condition::Unavailable
    }
}

/// One page of one directory.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Checked {
    pub names: u64,
    pub bytes: u64,
    pub findings: Vec<Finding>,
    pub subdirectories: Vec<(Name, Ino)>,
    pub next: Option<Place>,
}

impl Operator {
    pub async fn check(&self, place: Place) -> Result<Checked, OperatorError> {
        self.check_page(place, false).await
    }

    /// Like [`check`](Self::check), but it also removes the names that it reports as dangling.
    pub async fn remove_dangling(&self, place: Place) -> Result<Checked, OperatorError> {
        self.check_page(place, true).await
    }

    async fn check_page(&self, place: Place, removes_dangling: bool) -> Result<Checked, OperatorError> {
        let leased = self.view.host().timeout(CALL_TIME_MAX, self.view.wait_for_lease()).await;
        leased.map_err(|_| OperatorError::Isolated)?;
        // Until the names are mended, one may lead to an inode that does not count it.
        let removes_dangling = removes_dangling && self.view.map().names_doubted_at.is_none();
        let (entries, first) = self.look(&place).await?;
        let end_of = |page: &[(Name, Entry)]| Some(page.get(ENTRIES_PER_STEP_MAX - 1)?.0.clone());
        let (mut end, mut second) = (end_of(&entries), BTreeMap::new());
        if first.iter().any(|&(condition, _)| condition != Condition::Safe) {
            self.view.host().sleep(SECOND_LOOK_AFTER).await;
            let (entries, verdicts) = self.look(&place).await?;
            // New names may have pushed others out of the page. Those are not gone, and so are left to the next page.
            end = end.into_iter().chain(end_of(&entries)).min();
            second.extend(
                entries
                    .into_iter()
                    .zip(verdicts)
                    .map(|((name, entry), (condition, _))| (name, (entry, condition))),
            );
        }
        let next = end.clone().map(|last| Place { dir: place.dir, after: Some(last) });
        let mut checked = Checked { next, ..Checked::default() };
        let page = entries.into_iter().take_while(|(name, _)| end.as_ref().is_none_or(|last| name <= last));
        for ((name, entry), (condition, bytes)) in page.zip(first) {
            checked.names += 1;
            checked.bytes += bytes;
            let again = second.get(&name).filter(|(same, _)| *same == entry);
            match again.map_or(Condition::Safe, |&(_, again)| again.min(condition)) {
                Condition::Safe if entry.kind == Kind::Directory => {
                    checked.subdirectories.push((name, entry.ino))
                }
                Condition::Safe => {}
                condition => {
                    if condition == Condition::Dangling && removes_dangling {
                        // No user can remove it.
                        self.remove_dangling_name(&Link { dir: place.dir, name: name.clone() }, entry)
                            .await?;
                    }
                    checked.findings.push(Finding { name, entry, condition });
                }
            }
        }
        Ok(checked)
    }

    /// A page of names, and for each its condition and stored bytes.
    async fn look(
        &self,
        place: &Place,
    ) -> Result<(Vec<(Name, Entry)>, Vec<(Condition, u64)>), OperatorError> {
        let entries = match self.inspect_names(place.dir, place.after.as_ref()).await {
            Err(OperatorError::Refused(Refusal::Stale)) => Vec::new(),
            entries => entries?,
        };
        let files = join_all(entries.iter().map(|&(_, entry)| self.segments_of(entry))).await;
        let conditions = self
            .conditions(files.iter().flatten().flat_map(|(segments, _)| segments).copied().collect())
            .await;
        let verdicts = files.into_iter().map(|file| match file {
            Ok((segments, bytes)) => {
                (segments.iter().map(|segment| conditions[segment]).max().unwrap_or(Condition::Safe), bytes)
            }
            Err(condition) => (condition, 0),
        });
        Ok((entries, verdicts.collect()))
    }

    async fn segments_of(&self, entry: Entry) -> Result<(BTreeSet<Segment>, u64), Condition> {
        let (mut segments, mut bytes, mut next) = (BTreeSet::new(), 0, Some(0));
        while let Some(from) = next {
            let inspected = match self.inspect_inode(entry.ino, from).await {
                Ok(found) if is_named_by(entry, &found.view.attr) => found,
                Ok(_) | Err(OperatorError::Refused(_)) => return Err(Condition::Dangling),
                Err(_) => return Err(Condition::Unavailable),
            };
            if inspected.has_lost_bytes {
                return Err(Condition::Lost);
            }
            segments.extend(inspected.spans().map(|(_, span)| span.segment));
            (bytes, next) = (inspected.view.attr.stored_bytes, inspected.next());
        }
        Ok((segments, bytes))
    }

    pub(crate) async fn conditions(&self, segments: BTreeSet<Segment>) -> BTreeMap<Segment, Condition> {
        let segments = Vec::from_iter(segments);
        let at_holders = ask_holders(&self.view, &segments).await;
        let judge = |&segment: &Segment| match at_holders.shows_readable(segment) {
            true if Fragment::all_of(segment).all(|it| at_holders.is_sound(it)) => (segment, Condition::Safe),
            true => (segment, Condition::ReducedRedundancy),
            false => (segment, Condition::Unavailable),
        };
        let mut conditions: BTreeMap<_, _> = segments.iter().map(judge).collect();

        let mut unreadable: BTreeMap<ShardId, Vec<Segment>> = BTreeMap::new();
        for segment in segments.into_iter().filter(|segment| conditions[segment] == Condition::Unavailable) {
            unreadable.entry(segment.shard).or_default().push(segment);
        }
        let lost =
            join_all(unreadable.iter().map(|(&shard, segments)| self.find_lost(shard, segments))).await;
        conditions.extend(lost.into_iter().flatten().map(|segment| (segment, Condition::Lost)));
        conditions
    }

    /// Has the manager verify `all`, which also makes it remember any loss that only this check has met.
    async fn find_lost(&self, shard: ShardId, all: &[Segment]) -> Vec<Segment> {
        let mut lost = Vec::new();
        for segments in all.chunks(Verify::SEGMENTS_MAX) {
            let ids = || segments.iter().map(|segment| segment.id).collect();
            let ask =
                self.managers.router().call(shard, |complaint| Verify { shard, segments: ids(), complaint });
            let Ok(Ok(states)) = self.view.host().timeout(VERIFY_TIME_MAX, ask).await else { break };
            let states = segments.iter().zip(states);
            lost.extend(
                states.filter(|&(_, state)| state == SegmentState::Lost).map(|(&segment, _)| segment),
            );
        }
        lost
    }

    /// Its slot's node, and then the one that the slot is moving from.
    pub(crate) fn homes(&self, fragment: Fragment) -> Vec<NodeId> {
        let map = self.view.map();
        let slot = map
            .group(fragment.segment.group)
            .zip(fragment.slot())
            .and_then(|(group, slot)| group.slots.get(slot));
        slot.into_iter().flat_map(|slot| slot.holders()).collect()
    }
}

fn is_named_by(entry: Entry, attr: &Attr) -> bool {
    entry.leads_to(attr) && attr.kind == entry.kind && attr.nlink > 0
}
