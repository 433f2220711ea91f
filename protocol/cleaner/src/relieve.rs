//! Making room for a repair or for a replica of metadata, by moving segments off this node's disk.
//!
//! The first choice is the segment that lacks a fragment, since there is then nothing left to repair. But any
//! other will do. A copy that takes more space than its original comes next, and is the only choice for a
//! slot that is vacant. The last resort is the margin that metadata keeps free on other disks.

use std::time::Duration;

use futures::StreamExt;
use larkfs_base::{NodeId, Segment, Span};
use larkfs_host::Class;
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_log::Rewrite;
use larkfs_meta::Redirect;
use larkfs_repair::{LASTING_SHORTAGE_TIME, Plea};
use larkfs_store::{LIST_PAGE_FRAGMENTS, room_for_upkeep, room_for_users};
use larkfs_stripe::Fragment;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::Cleaner;
use crate::compact::live_spans;
use crate::copy::{Activity, COPY_TIME_MAX, Copy};
use crate::survey::disk_bytes;

const CANDIDATES_PER_GROUP: usize = 4;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);
/// About how long the fragments of a rewritten segment take to go.
const REAPING_TIME: Duration = Duration::from_millis(300);
const PAUSE_WITHOUT_ROOM_ELSEWHERE: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct AskLiveSpans {
    segment: Segment,
    complaint: bool,
}

impl Request for AskLiveSpans {
    const METHOD: Method = Method(Service::Cleaner, 3);
    type Reply = Result<Vec<Span>, Redirect>;
}

/// What a copy may take.
#[derive(Clone, Copy)]
struct Allowance {
    /// Beyond what its original takes.
    growth_bytes: u64,
    may_take_margin: bool,
}

impl Allowance {
    fn terms(self, segment: Segment, avoid: Option<NodeId>) -> Rewrite {
        let disk_bytes_max = disk_bytes(segment).saturating_add(self.growth_bytes);
        let may_take_margin = self.may_take_margin;
        Rewrite { victims: vec![segment], disk_bytes_max, avoid, is_urgent: false, may_take_margin }
    }
}

impl Cleaner {
    pub(crate) fn serve_live_spans(&self) {
        self.0.managers.serve(
            |ask: &AskLiveSpans| (ask.segment.shard, ask.complaint),
            async |manager, ask| {
                let usage = manager.applied(|state| state.usage(ask.segment.id)).await;
                Ok(live_spans(&manager, usage.map(|usage| usage.segment)).await)
            },
        );
    }

    pub(crate) async fn relieve(self) {
        let (mut pleas, host) = (self.0.repair.pleas(), self.0.view.host());
        while let Some(Plea { fragment, has_lasted, answer }) = pleas.next().await {
            let is_made = !answer.is_canceled() && self.make_room_for(fragment, has_lasted).await;
            if answer.send(is_made).is_ok() && !is_made {
                host.sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    pub(crate) async fn make_way_for_metadata(self) {
        let (host, store) = (self.0.view.host(), &self.0.store);
        loop {
            store.metadata_reserved().wait_until(|| store.is_in_the_way_of_metadata()).await;
            let since = host.now();
            while store.is_in_the_way_of_metadata() {
                let mut has_moved = false;
                for allowance in self.allowances(host.now() - since >= LASTING_SHORTAGE_TIME) {
                    has_moved = has_moved || self.move_segments_away(allowance).await;
                }
                host.sleep(if has_moved { REAPING_TIME } else { PAUSE_WITHOUT_ROOM_ELSEWHERE }).await;
            }
        }
    }

    /// The cheapest first.
    fn allowances(&self, has_shortage_lasted: bool) -> Vec<Allowance> {
        let (view, disks) = (&self.0.view, self.0.view.cluster_space().with_nothing_withheld());
        let mut all = vec![(0, false), (room_for_users(view, disks, 1.0), false)];
        if has_shortage_lasted && disks.margin_bytes > 0 {
            let spare_bytes = room_for_upkeep(disks.with_free_margin()).saturating_sub(disks.owed_bytes);
            all.extend([(0, true), (spare_bytes, true)]);
        }
        all.into_iter()
            .map(|(growth_bytes, may_take_margin)| Allowance { growth_bytes, may_take_margin })
            .collect()
    }

    /// Rewrites a few segments on other nodes. Returns whether any has moved.
    async fn move_segments_away(&self, allowance: Allowance) -> bool {
        let mut has_moved = false;
        for segment in self.draw_candidates() {
            has_moved |= self.0.store.is_in_the_way_of_metadata() && self.move_away(segment, allowance).await;
        }
        has_moved
    }

    async fn make_room_for(&self, wanted: Fragment, has_shortage_lasted: bool) -> bool {
        let (view, store) = (&self.0.view, &self.0.store);
        let is_own = store.owns(wanted);
        if is_own && store.has_room_to_restore(wanted) {
            return true;
        }
        for allowance in self.allowances(has_shortage_lasted) {
            if self.rewrite(allowance.terms(wanted.segment, is_own.then(|| view.me()))).await {
                return true;
            }
            for segment in if is_own { self.draw_candidates() } else { Vec::new() } {
                if self.move_away(segment, allowance).await {
                    return true;
                }
            }
        }
        false
    }

    /// There are many candidates, so their managers are asked only about those that would fit if all of them were live.
    async fn move_away(&self, segment: Segment, allowance: Allowance) -> bool {
        let rewrite = allowance.terms(segment, Some(self.0.view.me()));
        self.0.log.can_place(segment.len as usize, &rewrite) && self.rewrite(rewrite).await
    }

    fn draw_candidates(&self) -> Vec<Segment> {
        let (store, host) = (&self.0.store, self.0.view.host());
        let mut drawn = Vec::new();
        for group in store.groups() {
            let own = store.list(group, None, LIST_PAGE_FRAGMENTS).into_iter().map(|it| it.segment);
            drawn.extend(host.random(|random| own.choose_multiple(random, CANDIDATES_PER_GROUP)));
        }
        drawn
    }

    async fn rewrite(&self, rewrite: Rewrite) -> bool {
        let (host, segment) = (self.0.view.host(), rewrite.victims[0]);
        let rewriting = async {
            let ask = |complaint| AskLiveSpans { segment, complaint };
            let spans = self.0.managers.router().call(segment.shard, ask).await.ok()?;
            let _place = self.0.copying.take(1).await;
            let shard = segment.shard;
            self.copy(Copy { shard, spans, rewrite, class: Class::Background, busiest: Activity::Saving })
                .await
                .ok()
        };
        let is_rewritten = matches!(host.timeout(COPY_TIME_MAX, rewriting).await, Ok(Some(_)));
        host.meters().add("cleaner_segments_rewritten", is_rewritten.into());
        is_rewritten
    }
}
