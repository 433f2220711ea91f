//! Getting blocks from the stores' disks, past all caches: from their holder, or else rebuilt from parity.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use larkfs_base::{KIB, Rope};
use larkfs_host::{Class, Lane};
use larkfs_map::View;
use larkfs_store::{Read, ReadError, slot_of};
use larkfs_stripe::{BLOCK_BYTES, Blocks, Fragment};

use crate::{Chore, Intake};

const SLICE_BLOCKS: u32 = (64 * KIB / BLOCK_BYTES) as u32;
const READ_TIME_MAX: Duration = Duration::from_secs(60);
const LATE_AFTER: Duration = Duration::from_millis(400);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum FetchError {
    /// Most likely it was deleted, or never whole, but it may be lost or rotten. Only its shard can say.
    #[error("the owners of its slots have too little of the segment")]
    TooLittle,
    #[error("too many of the segment's nodes are down")]
    Unavailable,
}

#[derive(Clone, Copy)]
pub struct Pace<'a> {
    pub intake: &'a Intake,
    pub chore: Chore,
    /// Of the link, even if others want all of it.
    pub share: f64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Miss {
    Absent,
    Damaged,
    Unheard,
}

/// Cuts a run of blocks into reads that are short enough for a switch port to queue several of.
pub fn slices(blocks: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    blocks
        .clone()
        .step_by(SLICE_BLOCKS as usize)
        .map(move |first| first..blocks.end.min(first + SLICE_BLOCKS))
}

/// The blocks come checked.
pub async fn fetch(
    view: &View,
    fragment: Fragment,
    blocks: Range<u32>,
    class: Class,
) -> Result<Blocks, FetchError> {
    fetch_at(view, fragment, blocks, class, None).await
}

/// The same, with each read waiting its turn. Eight at once would overflow the queue of a switch port.
pub async fn fetch_at(
    view: &View,
    fragment: Fragment,
    blocks: Range<u32>,
    class: Class,
    pace: Option<Pace<'_>>,
) -> Result<Blocks, FetchError> {
    match copy(view, fragment, blocks.clone(), class, pace).await {
        Ok(copied) => Ok(copied),
        Err(miss) => rebuild(view, fragment, blocks, class, pace, miss).await,
    }
}

/// The same, but blocks that are late are rebuilt meanwhile. A hung disk counts as up for ten seconds, and a slow one for ever.
pub async fn fetch_urgently(
    view: &View,
    fragment: Fragment,
    blocks: Range<u32>,
    class: Class,
    pace: Option<Pace<'_>>,
) -> Result<Blocks, FetchError> {
    let from_holder = pin!(fetch_at(view, fragment, blocks.clone(), class, pace));
    let from_parity = pin!(async {
        view.host().sleep(LATE_AFTER).await;
        rebuild(view, fragment, blocks, class, pace, Miss::Unheard).await
    });
    match select(from_holder, from_parity).await {
        Either::Left((fetched, _)) | Either::Right((fetched @ Ok(_), _)) => fetched,
        Either::Right((Err(_), from_holder)) => from_holder.await,
    }
}

/// From the other fragments. `miss` is why the holder has not given the blocks.
async fn rebuild(
    view: &View,
    fragment: Fragment,
    blocks: Range<u32>,
    class: Class,
    pace: Option<Pace<'_>>,
    miss: Miss,
) -> Result<Blocks, FetchError> {
    let copy = |fragment| copy(view, fragment, blocks.clone(), class, pace);
    let mut misses = vec![miss];
    let needed = fragment.segment.layout.data_fragments();
    let mut others = Fragment::all_of(fragment.segment).filter(|&other| other != fragment);
    let mut reads: FuturesUnordered<_> = others.by_ref().take(needed).map(copy).collect();
    let mut sources = Vec::new();
    while let Some(read) = reads.next().await {
        match read {
            Ok(source) => sources.push(source),
            Err(miss) => {
                misses.push(miss);
                reads.extend(others.next().map(copy));
            }
        }
    }

    let could_be_had = |kinds: &[Miss]| sources.len() + misses.iter().filter(|it| kinds.contains(it)).count();
    if sources.len() >= needed {
        view.host().meters().add("repair_rebuilds", 1);
        let rebuild = move || larkfs_stripe::rebuild(fragment, &sources);
        view.host().blocking(Lane::Compute, rebuild).await.map_err(|_| FetchError::TooLittle)
    } else if could_be_had(&[Miss::Damaged]) >= needed && blocks.len() > 1 {
        // Damage in several fragments is seldom in the same block of each.
        let middle = blocks.start.midpoint(blocks.end);
        let mut data = Rope::new();
        for half in [blocks.start..middle, middle..blocks.end] {
            data.append(Box::pin(fetch_at(view, fragment, half, class, pace)).await?.data().clone());
        }
        Ok(Blocks::seal(fragment, blocks.start, data))
    } else if could_be_had(&[Miss::Damaged, Miss::Unheard]) >= needed && misses.contains(&Miss::Unheard) {
        Err(FetchError::Unavailable)
    } else {
        Err(FetchError::TooLittle)
    }
}

async fn copy(
    view: &View,
    fragment: Fragment,
    blocks: Range<u32>,
    class: Class,
    pace: Option<Pace<'_>>,
) -> Result<Blocks, Miss> {
    let slot = slot_of(&view.map(), fragment).ok_or(Miss::Unheard)?;
    let read = Read { fragment, blocks: blocks.clone() };
    let mut miss = Miss::Absent;
    for node in slot.holders() {
        if !view.is_responsive(node) {
            // A lost node's slot is not waited for. If it does return, it hands in what its successor lacks.
            if node == slot.node && view.map().is_expected(node) || view.map().is_up(node) {
                miss = Miss::Unheard;
            }
            continue;
        }
        let call = async {
            match view.rpc().call_with_body(node, class, &read, Rope::new(), READ_TIME_MAX).await {
                Ok((Ok(()), body)) => Ok(body),
                Ok((Err(ReadError::Absent), _)) => Err(Miss::Absent),
                Ok((Err(ReadError::Damaged), _)) => Err(Miss::Damaged),
                Err(_) => Err(Miss::Unheard),
            }
        };
        let body = match pace.filter(|_| node != view.me()) {
            Some(Pace { intake, chore, share }) => {
                intake.admit(chore, blocks.len() * BLOCK_BYTES, share, call).await
            }
            None => call.await,
        };
        match body.and_then(|it| Blocks::from_body(fragment, blocks.clone(), &it).or(Err(Miss::Damaged))) {
            Ok(copied) => return Ok(copied),
            Err(Miss::Absent) => {}
            Err(worse) => miss = worse,
        }
    }
    Err(miss)
}
