//! Restoring a segment's parity when the disk that lacks a fragment of it has no room.
//!
//! The node rewrites the whole segment, as a compaction of one victim. The copy goes to disks that do have
//! room, and once the original is dead there is nothing left to repair. If there is no room for that copy
//! either, any other of its segments will do, since each leaves room for the repair behind.

use std::time::Duration;

use larkfs_base::{Segment, Span};
use larkfs_host::Class;
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_meta::Redirect;
use larkfs_store::{LIST_PAGE_FRAGMENTS, Purpose};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::Cleaner;
use crate::compact::live_spans;
use crate::copy::{COPY_TIME_MAX, Copy};
use crate::survey::disk_bytes;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct AskLiveSpans {
    segment: Segment,
    complaint: bool,
}

impl Request for AskLiveSpans {
    const METHOD: Method = Method(Service::Cleaner, 3);
    type Reply = Result<Vec<Span>, Redirect>;
}

impl Cleaner {
    pub(crate) fn serve_live_spans(&self) {
        self.0.managers.serve(
            |ask: &AskLiveSpans| (ask.segment.shard, ask.complaint),
            async |manager, ask| {
                let usage = manager.applied(|state| state.usage(ask.segment.id));
                Ok(live_spans(&manager, usage.map(|usage| usage.segment)))
            },
        );
    }

    pub(crate) async fn relieve(self) {
        let (view, host) = (&self.0.view, self.0.view.host());
        loop {
            let segment = self.0.repair.next_without_room().await.segment;
            if view.cluster_space().used_bytes >= self.relief_purpose().limit_bytes(view.cluster_space()) {
                continue;
            }
            let is_rewritten = self.rewrite(segment).await.is_some() || self.rewrite_any().await.is_some();
            match is_rewritten {
                true => host.meters().add("cleaner_segments_rewritten", 1),
                false => host.sleep(PAUSE_AFTER_FAILURE).await,
            }
        }
    }

    /// Half of each reserve is left to the cleaner, unless it has nothing to clean.
    fn relief_purpose(&self) -> Purpose {
        if self.0.view.cluster_garbage().bytes > 0 { Purpose::Relief } else { Purpose::Upkeep }
    }

    async fn rewrite_any(&self) -> Option<Segment> {
        let (store, host) = (&self.0.store, self.0.view.host());
        let group = host.random(|random| store.groups().into_iter().choose(random))?;
        let fragments = store.list(group, None, LIST_PAGE_FRAGMENTS);
        let fragment = host.random(|random| fragments.into_iter().choose(random))?;
        self.rewrite(fragment.segment).await
    }

    async fn rewrite(&self, segment: Segment) -> Option<Segment> {
        let (view, host) = (&self.0.view, self.0.view.host());
        let ask = |complaint| AskLiveSpans { segment, complaint };
        let spans = host
            .timeout(COPY_TIME_MAX, self.0.managers.router().call(segment.shard, ask))
            .await
            .ok()?
            .ok()?;
        // It may have to be narrower to go round this node, which is paid for out of the users' room.
        let space = view.cluster_space();
        let disk_bytes_max =
            disk_bytes(segment) + Purpose::User.limit_bytes(space).saturating_sub(space.used_bytes);
        let copy = Copy {
            shard: segment.shard,
            spans,
            disk_bytes_max,
            purpose: self.relief_purpose(),
            class: Class::Background,
        };
        let _place = self.0.copying.take(1).await;
        host.timeout(COPY_TIME_MAX, self.copy(copy)).await.ok()?
    }
}
