//! Finding unreadable files from the shards' records of losses, and not by their names.
//!
//! A walk of the tree misses a file that is moved from ahead of it to behind it. A file's number and shard never change,
//! so this list shows whether a walk has met them all.

use std::collections::BTreeSet;
use std::rc::Rc;

use futures::{StreamExt, stream};
use larkfs_base::{Ino, SegmentId, ShardId, Span};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_manager::Manager;
use larkfs_meta::{Redirect, Refusal};
use larkfs_shard::{Loss, LossKind, State};
use serde::{Deserialize, Serialize};

use crate::{CALLS_AT_ONCE_MAX, Condition, Operator, OperatorError};

const RECORDS_PER_STEP: usize = 32;

/// For each shard that has more records, where they go on.
pub type Bookmarks = Vec<(ShardId, SegmentId)>;

/// What one step has found.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Unreadable {
    /// Those that have been deleted are left out, even if they are still open.
    pub files: BTreeSet<Ino>,
    pub shards_silent: u64,
    pub next: Bookmarks,
}

/// The reply has a page of records, each with the files that point to its segment and have a name.
#[derive(Serialize, Deserialize)]
struct ListLosses {
    shard: ShardId,
    from: SegmentId,
    complaint: bool,
}

impl Request for ListLosses {
    const METHOD: Method = Method(Service::Operator, 9);
    type Reply = Result<Result<Vec<(Loss, BTreeSet<Ino>)>, Refusal>, Redirect>;
}

impl Operator {
    /// Reads one page of each shard's records. With no bookmarks, it begins with the first pages.
    pub async fn unreadable(&self, from: Option<Bookmarks>) -> Unreadable {
        let shards = (0..=u16::MAX).map(ShardId).take(self.view.map().shards.len());
        let from = from.unwrap_or_else(|| shards.map(|shard| (shard, SegmentId::default())).collect());
        let ask = async |(shard, from)| (shard, self.unreadable_in(shard, from).await);
        let mut pages = stream::iter(from).map(ask).buffer_unordered(CALLS_AT_ONCE_MAX);
        let mut all = Unreadable::default();
        while let Some((shard, page)) = pages.next().await {
            match page {
                Ok((files, next)) => {
                    all.files.extend(files);
                    all.next.extend(next.map(|next| (shard, next)));
                }
                Err(_) => all.shards_silent += 1,
            }
        }
        all
    }

    async fn unreadable_in(
        &self,
        shard: ShardId,
        from: SegmentId,
    ) -> Result<(Vec<Ino>, Option<SegmentId>), OperatorError> {
        let mut page = self.inspect(shard, |complaint| ListLosses { shard, from, complaint }).await?;
        let next = page.get(RECORDS_PER_STEP - 1).map(|(last, _)| last.segment.id.successor());
        // The node that such a segment waited for may have returned since it was recorded.
        let awaited = page.iter().filter(|(loss, _)| loss.kind == LossKind::Unavailable);
        let conditions = self.conditions(awaited.map(|(loss, _)| loss.segment).collect()).await;
        page.retain(|(loss, _)| conditions.get(&loss.segment).is_none_or(|&it| it >= Condition::Unavailable));
        Ok((page.into_iter().flat_map(|(_, files)| files).collect(), next))
    }

    pub(crate) fn serve_losses(&self) {
        self.managers.serve(
            |ask: &ListLosses| (ask.shard, ask.complaint),
            async |manager: Rc<Manager>, ask| {
                // A manager that has been deposed lacks the newer records.
                manager.barrier().await?;
                Ok(Ok(manager.applied(|state| page(state, ask.from)).await))
            },
        );
    }
}

fn page(state: State<'_>, from: SegmentId) -> Vec<(Loss, BTreeSet<Ino>)> {
    let with_files = |loss: Loss| {
        let pieces = state.pieces(Span::whole(loss.segment), usize::MAX);
        let mut files = BTreeSet::from_iter(pieces.iter().map(|piece| piece.ino));
        files.retain(|&ino| state.attr(ino).is_ok_and(|attr| attr.nlink > 0));
        (loss, files)
    };
    state.losses(from, RECORDS_PER_STEP).into_iter().map(with_files).collect()
}
