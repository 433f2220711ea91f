//! The two sides of keeping an unlinked file alive while it is open here.
//!
//! Before a manager deletes a file, it asks the nodes that may have it open. A file with no name is opened only by
//! asking, so no open can slip in between the answer and the deletion.
//!
//! A file with a name is opened without asking only if its manager has said that the file is on this node's open
//! list. To shorten that list, the manager takes back all those rights at once.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::Ino;
use larkfs_meta::{Attr, Change, Found, ListOpen, Marking, Purpose, Query, WhichOpen};

use super::{Order, Session, inode_in};
use crate::Result;
use crate::files::{Activity, Open};

/// How long an answer about open files waits to learn which files are being created here.
const CREATION_WAIT: Duration = Duration::from_millis(500);
const LOOKS_AT_ONCE: usize = 32;

impl Session {
    /// Makes sure that a file which is counted as open was not deleted before that.
    pub async fn confirm_open(&self, open: &Open, may_write: bool) -> Result<Attr> {
        let ino = open.file.ino;
        // No token covers the marks.
        let must_ask = may_write || self.0.tokens.borrow().must_ask_to_open(ino);
        if let Some(view) = self.cached_inode(ino, None).filter(|view| view.attr.nlink > 0 && !must_ask) {
            return Ok(view.attr);
        }
        let answer = self.ask(Query::Inode { ino, from: 0, purpose: Purpose::OpenToMap { may_write } }).await;
        if let Ok(Found::Opened { lacks_writes: true, .. }) = answer.outcome {
            self.amend_marks(ino, Marking::Reopen).await?;
        }
        Ok(inode_in(answer, ino)?.attr)
    }

    /// Until then, the manager takes the mark of this node's earlier process, or earlier lease, for a loss. Writes that are
    /// stranded for want of room may not have theirs renewed for hours, and are not waited for.
    pub async fn await_adoption(&self, ino: Ino) {
        if let Some(file) =
            self.0.files.file(ino).filter(|_| !larkfs_base::planted("adoptions-are-overtaken"))
        {
            let tenure = &file.tenure;
            let is_due = || {
                let is_old = tenure.mark().is_some_and(|it| Some(it) != self.lease());
                tenure.must_adopt_mark.get()
                    || is_old && (tenure.is(Activity::DroppingOldPages) || !tenure.is_stranded())
            };
            self.sync_lease();
            while is_due() {
                file.hurry_old_drop();
                file.changed.notified().await;
            }
        }
    }

    /// For a marking that need not keep its place among the file's commits.
    pub async fn amend_marks(&self, ino: Ino, marking: Marking) -> Result<()> {
        self.await_adoption(ino).await;
        let (session, order) =
            (self.clone(), Order::new(ino.shard(), Change::Mark { ino, marking }, Vec::new()));
        let submit = async move |waiter| session.submit(Order { waiter: Some(waiter), ..order }).await;
        Ok(self.run_for_caller(submit).await.outcome.map(drop)?)
    }

    pub(super) async fn answer_which_open(self, WhichOpen(mut inos): WhichOpen) -> Vec<Ino> {
        let look = async |ino| self.0.kernel.keeps_removed(ino).await.then_some(ino);
        let looks = stream::iter(inos.clone()).map(look).buffer_unordered(LOOKS_AT_ONCE);
        let kept: BTreeSet<Ino> = looks.filter_map(std::future::ready).collect().await;
        if self.knows_all_open_files().await {
            inos.retain(|&ino| kept.contains(&ino) || self.0.files.is_open(ino));
        }
        inos
    }

    pub(super) async fn answer_list_open(self, ListOpen(shard): ListOpen) -> Option<Vec<Ino>> {
        self.knows_all_open_files().await.then(|| {
            self.0.tokens.borrow_mut().give_up_rights_to_open(shard);
            self.0.files.in_shard(shard)
        })
    }

    async fn knows_all_open_files(&self) -> bool {
        self.host().timeout(CREATION_WAIT, self.0.files.wait_for_creations()).await.is_ok()
    }
}
