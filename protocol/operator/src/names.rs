//! Making names and inodes agree, after shards have gone on from copies of different ages.
//!
//! A change of names may span shards. If one of them has it and another does not, a file can be left with no name, or with
//! one that its link count knows nothing of. So whenever the council doubts the names, the root's manager compares all
//! of them with all inodes (`compare`), and mends what differs (`mend`), until it finds nothing more. Users go on working
//! meanwhile, but no orphan is deleted.
//!
//! A name without an inode is left alone. It is the only trace of a lost file, so `accept-loss` reports it and removes it (`withheld`).

mod calls;
mod compare;
mod mend;
mod withheld;

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use larkfs_base::Ino;
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_map::Petition;
use larkfs_meta::Refusal;
use serde::{Deserialize, Serialize};

use crate::{CALL_TIME_MAX, Operator, OperatorError};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const MENDED_AT_ONCE_MAX: usize = 16;
/// Any more are only counted and logged.
const MENDINGS_LISTED_MAX: usize = 1000;

/// How an inode and its names have disagreed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mismatch {
    /// No name led to it. It has its last one back, or one in `lost+found`.
    Nameless,
    /// Its link count or its parent was wrong. A file keeps all its names.
    Miscounted,
    /// A directory had several names, and keeps one.
    InTwoPlaces,
    /// A directory was below itself, and is now in `lost+found`.
    BelowItself,
}

/// What has been mended.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Mendings {
    pub count: u64,
    /// The first of them, each with a path that it has now.
    pub listed: Vec<(Mismatch, String)>,
}

#[derive(Serialize, Deserialize)]
struct AskMendings;

impl Request for AskMendings {
    const METHOD: Method = Method(Service::Operator, 20);
    type Reply = Mendings;
}

impl Operator {
    /// By the nodes that are up, since they were started. Their logs have the rest.
    pub async fn mendings(&self) -> Mendings {
        let questions = self.view.map().members.keys().map(|&node| (node, AskMendings)).collect();
        let mut all = Mendings::default();
        for (_, Mendings { count, listed }) in self.ask_each(questions, CALL_TIME_MAX).await {
            all.count = all.count.saturating_add(count);
            all.listed.extend(listed.into_iter().take(MENDINGS_LISTED_MAX - all.listed.len()));
        }
        all
    }

    pub(crate) fn start_mending_names(&self) {
        self.serve_name_calls();
        self.serve_withheld_names();
        let mendings = self.mendings.clone();
        self.view.rpc().serve(move |_, AskMendings| std::future::ready(mendings.borrow().clone()));
        self.view.host().spawn(self.clone().mend_names_when_doubted());
    }

    async fn mend_names_when_doubted(self) {
        let due = || {
            let map = self.view.map();
            let can_finish = || self.is_mender() && map.shards.iter().all(|shard| map.has_quorum(shard));
            map.names_doubted_at.filter(|_| can_finish())
        };
        loop {
            let doubted_at = self.managers.changed().wait_for(due).await;
            if larkfs_base::planted("orphans-go-while-names-are-doubted") {
                self.view.host().sleep(RETRY_PAUSE * 5).await;
            }
            if self.mend_all_names().await.is_ok() {
                let _or_once_more = self.petition(&Petition::NamesAgree { doubted_at }).await;
            }
            self.view.host().sleep(RETRY_PAUSE).await;
        }
    }

    fn is_mender(&self) -> bool {
        self.managers.get(Ino::ROOT.shard()).is_some()
    }

    /// One comparison can miss an inode whose names change just then, so there are at least two.
    async fn mend_all_names(&self) -> Result<(), OperatorError> {
        match self.put_back_withheld_names().await {
            // Deleting must work again before there can be room. The records stay until names are next compared.
            Ok(()) | Err(OperatorError::Refused(Refusal::NoSpace)) => {}
            Err(error) => return Err(error),
        }
        let mut is_first = true;
        loop {
            let mends = stream::iter(self.compare_names().await?).map(|case| self.mend(case));
            let either = async |any, one| Ok(any || one);
            let has_tried = mends.buffer_unordered(MENDED_AT_ONCE_MAX).try_fold(false, either).await?;
            if !std::mem::take(&mut is_first) && !has_tried {
                return Ok(());
            }
        }
    }

    fn note_mending(&self, mismatch: Mismatch, ino: Ino, path: String) {
        tracing::warn!(?mismatch, %ino, ?path, "a file and its names were of different ages, and have been mended");
        self.view.host().meters().add("operator_names_mended", 1);
        let mut mendings = self.mendings.borrow_mut();
        mendings.count += 1;
        if mendings.listed.len() < MENDINGS_LISTED_MAX {
            mendings.listed.push((mismatch, path));
        }
    }
}
