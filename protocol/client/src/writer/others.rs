//! Finding out whether other nodes have lost writes to a file, before vouching for it.
//!
//! Each of the file's listed [writers](larkfs_meta::Writers) is asked to save what it has. One that has just crashed is
//! waited for until its lease ends. One that is still listed then counts as a loss, and so does one that cannot save.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::Ino;
use larkfs_meta::{Found, LossMark, Query, Refusal, SaveWrites, WriterId};
use rand::seq::IndexedRandom;

use super::Writer;
use crate::Result;

/// After this long, the list is read again.
const SAVE_TIME_MAX: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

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
        let mut has_saved = BTreeMap::new();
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
            let replies = join_all(awaited.iter().map(|&writer| self.ask_to_save(writer, ino))).await;
            has_saved.extend(awaited.into_iter().zip(replies));
        }
    }

    /// `None` if the writer has not answered, and still has a lease.
    async fn ask_to_save(&self, WriterId { node, run }: WriterId, ino: Ino) -> Option<bool> {
        let (view, map) = (self.session.view(), self.session.view().map());
        // A run is named after its first lease, so an older map may not know the node yet.
        if map.version >= run && map.lease_of(node).is_none_or(|lease| map.has_ended(lease)) {
            return Some(false);
        }
        let save = SaveWrites { ino, run };
        let mut reply = view.rpc().call(node, &save, SAVE_TIME_MAX).await.ok();
        // Two nodes that cannot reach each other both keep their leases.
        let seats = map.council.seats.iter().map(|seat| seat.node);
        let relays =
            Vec::from_iter(seats.filter(|&it| it != node && it != view.me() && view.is_responsive(it)));
        if reply.is_none()
            && let Some(&relay) = self.session.host().random(|random| relays.choose(random))
        {
            reply = view.rpc().call_via(relay, node, &save, SAVE_TIME_MAX).await.ok();
        }
        if reply.is_none() {
            view.map_wanted().notify();
            self.session.host().sleep(RETRY_PAUSE).await;
        }
        reply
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
