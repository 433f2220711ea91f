//! Finding out whether other nodes have lost writes to a file, before vouching for it.
//!
//! Each of the file's listed [writers](larkfs_meta::Writers) is asked to save what it has. One that has just crashed is
//! waited for until its lease ends. One that is still listed then counts as a loss, and so does one that cannot save.
//!
//! A request that is slow is repeated, since it may have been lost. But the earlier ones stay open: each later one also
//! covers later writes, so beside a steady writer it would take just as long.

use std::collections::BTreeMap;
use std::future::ready;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{LocalBoxFuture, join_all};
use futures::stream::FuturesUnordered;
use larkfs_base::Ino;
use larkfs_meta::{Found, LossMark, Query, Refusal, SaveWrites, WriterId};
use rand::seq::IndexedRandom;

use super::Writer;
use crate::Result;

/// After this long, the writer is asked another way, or the list is read again.
const SAVE_PATIENCE: Duration = Duration::from_secs(2);
/// As long as a clean stop gives a node to save its buffer. It bounds the requests that are open.
const SAVE_TIME_MAX: Duration = Duration::from_secs(600);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// The requests to one writer that have not ended. The answer to any of them will do.
type Requests<'a> = FuturesUnordered<LocalBoxFuture<'a, Option<bool>>>;

/// Whether a file may lack writes that were accepted, and who has been told. The later, the worse.
#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lack {
    #[default]
    Nothing,
    /// An `fsync` has said so.
    Reported,
    Unreported,
}

impl Lack {
    fn worst(marks: impl Iterator<Item = LossMark>) -> Lack {
        let lacks = marks.map(|mark| if mark.is_reported { Lack::Reported } else { Lack::Unreported });
        lacks.max().unwrap_or_default()
    }
}

impl Writer {
    /// Has other nodes save the writes to the file that they accepted before this call.
    pub async fn gather_writes(&self, ino: Ino) -> Result<Lack> {
        let (mut has_saved, mut open) = (BTreeMap::new(), BTreeMap::new());
        loop {
            let writers = match self.session.ask(Query::Writers { ino }).await.outcome {
                Ok(Found::Writers(writers)) => writers,
                // The call that needs this says so itself.
                Err(Refusal::Stale) => return Ok(Lack::Nothing),
                answer => return Err(answer.err().unwrap_or(Refusal::Invalid).into()),
            };
            let others = writers.listed.iter().filter(|it| Some(it.id()) != self.session.writer_id());
            // Those that are listed later have only later writes, and must not keep this from ending.
            if has_saved.is_empty() {
                has_saved.extend(others.clone().map(|it| (it.id(), None)));
            }
            let is_awaited = |it: &WriterId| has_saved.get(it) == Some(&None);
            let awaited = Vec::from_iter(others.clone().map(|it| it.id()).filter(is_awaited));
            if awaited.is_empty() {
                let failed = others.filter(|it| has_saved.get(&it.id()) == Some(&Some(false)));
                return Ok(Lack::worst(failed.map(|it| it.mark).chain(writers.loss)));
            }
            open = BTreeMap::from_iter(awaited.iter().map(|&it| (it, open.remove(&it).unwrap_or_default())));
            let ask = async |(&writer, requests)| (writer, self.ask_to_save(writer, ino, requests).await);
            has_saved.extend(join_all(open.iter_mut().map(ask)).await);
        }
    }

    /// `None` if the writer has not answered, and still has a lease.
    async fn ask_to_save<'a>(
        &'a self,
        WriterId { node, run }: WriterId,
        ino: Ino,
        requests: &mut Requests<'a>,
    ) -> Option<bool> {
        let (view, map) = (self.session.view(), self.session.view().map());
        // A run is named after its first lease, so an older map may not know the node yet.
        if map.version >= run && map.lease_of(node).is_none_or(|lease| map.has_ended(lease)) {
            return Some(false);
        }
        let (rpc, save) = (view.rpc(), move || SaveWrites { ino, run });
        requests.push(Box::pin(async move { rpc.call(node, &save(), SAVE_TIME_MAX).await.ok() }));
        let mut reply = self.first_answer(requests).await;
        // Two nodes that cannot reach each other both keep their leases.
        let seats = map.council.seats.iter().map(|seat| seat.node);
        let relays =
            Vec::from_iter(seats.filter(|&it| it != node && it != view.me() && view.is_responsive(it)));
        if reply.is_none()
            && let Some(&relay) = self.session.host().random(|random| relays.choose(random))
        {
            requests
                .push(Box::pin(async move { rpc.call_via(relay, node, &save(), SAVE_TIME_MAX).await.ok() }));
            reply = self.first_answer(requests).await;
        }
        if reply.is_none() {
            view.map_wanted().notify();
            self.session.host().sleep(RETRY_PAUSE).await;
        }
        reply
    }

    /// `None` if all the requests have failed, or none is answered soon.
    async fn first_answer(&self, requests: &mut Requests<'_>) -> Option<bool> {
        self.session.host().timeout(SAVE_PATIENCE, requests.filter_map(ready).next()).await.ok()?
    }

    pub(super) async fn answer_save_writes(self, SaveWrites { ino, run }: SaveWrites) -> bool {
        if self.session.writer_id().is_none_or(|own| own.run != run) {
            return false;
        }
        let open = self.files.count_open(ino);
        self.collect_stores(ino).await;
        let is_saved = self.commit_writes(ino).await.is_ok();
        self.session.await_marks(&open.file).await;
        is_saved
    }
}
