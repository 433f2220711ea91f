//! From the records of commit 7234451 to those of d214d2e. Kinds that are not named here are the same in both.

use std::ops::Range;

use larkfs_base::codec;
use larkfs_replica::{Batch, OpenError, RaftGroup, Rows};

use crate::format_3::{Condition, History, Ino, IntentIds, MemberBasics, OldStep, Timestamp, Token};
use crate::recode;

/// The process that took the node's last lease, and whether the node is forgotten.
type Dossier = (u64, bool);
/// Its id, shard, group, layout and length.
type Segment = ((u32, u64, u64), u16, u32, (u16, u8), u32);
/// What it falsifies and needs, the directories that it dates, whether it holds the tree, the inode that it makes, and
/// whether it leaves an orphan and changes segments.
type Effects = (Vec<Token>, Vec<Token>, Vec<Ino>, bool, Option<Ino>, bool, bool);

pub fn convert(group: RaftGroup, batch: &Batch, [before, after]: [Rows; 2]) -> Result<Batch, OpenError> {
    let mut converted = Batch::default();
    for (key, value) in batch.iter() {
        match (group, key, value) {
            (RaftGroup::Shard(_), [b'h', ..], _) => hole(&mut converted, key, value, before)?,
            (_, _, None) => converted.delete(key),
            (RaftGroup::Shard(_), _, Some(value)) => converted.put(key, of_shard(key, value, after)?),
            (RaftGroup::Council, [b'd' | b'm', node @ ..], _) => member(&mut converted, node, after)?,
            (RaftGroup::Council, [b'g', ..], Some(value)) => {
                let group = recode(value, |(version, slots): (u64, Vec<(u32, Option<u32>)>)| {
                    let (suspected_at, former_holders) = (0u64, Vec::<u32>::new());
                    (version, slots, suspected_at, former_holders)
                });
                converted.put(key, group?);
            }
            (RaftGroup::Council, _, Some(value)) => converted.put(key, value.into()),
        }
    }
    Ok(converted)
}

/// That a node is forgotten has moved from its dossier to its entry in the map.
fn member(converted: &mut Batch, node: &[u8], rows: Rows) -> Result<(), OpenError> {
    let [dossier_key, member_key] = [b"d", b"m"].map(|tag| [tag, node].concat());
    let mut is_forgotten = false;
    if let Some(value) = rows.under(&dossier_key)?.first() {
        let (process, was_forgotten): Dossier = codec::decode(value)?;
        let (is_running, is_written_off) = (false, false);
        is_forgotten = was_forgotten;
        converted.put(dossier_key, codec::encode(&(process, is_running, History::default(), is_written_off)));
    }
    if let Some(value) = rows.under(&member_key)?.first() {
        converted.put(member_key, recode(value, |it: MemberBasics| (it, Condition::Healthy, is_forgotten))?);
    }
    Ok(())
}

/// A file's one uncleared hole has become a pending replacement, whose key has its end.
fn hole(converted: &mut Batch, key: &[u8], value: Option<&[u8]>, before: Rows) -> Result<(), OpenError> {
    let decode = |value: &[u8]| codec::decode::<(Ino, Range<u64>)>(value);
    let key_of = |range: &Range<u64>| [key, &range.end.to_be_bytes()].concat();
    if let Some(former) = before.under(key)?.first() {
        converted.delete(key_of(&decode(former)?.1));
    }
    if let Some((ino, range)) = value.map(decode).transpose()? {
        let (data, cleared_to) = (None::<()>, range.start);
        converted.put(key_of(&range), codec::encode(&(ino, range, data, cleared_to)));
    }
    Ok(())
}

fn of_shard(key: &[u8], value: &[u8], rows: Rows) -> Result<Vec<u8>, OpenError> {
    Ok(match key {
        // Whatever changes a segment's pieces writes its usage too.
        [b's', segment @ ..] => {
            let live_pieces = rows.under(&[b"p", segment].concat())?.len();
            recode(value, |(segment, live_bytes, admitted): (Segment, u32, Timestamp)| {
                (segment, live_bytes, live_pieces, admitted)
            })?
        }
        [b't', ..] => {
            recode(value, |(ids, steps, now, effects): (IntentIds, Vec<OldStep>, Timestamp, Effects)| {
                let (mut falsified, needed, dated, holds_tree, born, orphaned, segments_changed) = effects;
                falsified.extend(dated.into_iter().map(Token::Times));
                let (adds_metadata, losses_changed) = (false, false);
                let flags = [adds_metadata, orphaned, segments_changed, losses_changed];
                (ids, steps, now, (falsified, needed, holds_tree, born, flags))
            })?
        }
        _ => value.into(),
    })
}
