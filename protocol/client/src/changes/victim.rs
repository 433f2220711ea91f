//! Changes that must not succeed while a certain directory lives on.
//!
//! When `rmdir` or `rename` succeeds, the kernel marks as dead the directory that it had found under the name: the
//! *victim*. Nothing clears that mark, and a dead directory is shown empty. So if another node has moved the victim
//! away since, the change must fail, whatever the name leads to by now.

use larkfs_base::Ino;
use larkfs_meta::{Done, Refusal};

use super::Changes;
use crate::{Error, Result};

impl Changes {
    /// Makes a `change` that can be told its victim. Fails with `refusal`, and changes nothing, if that has moved.
    pub(super) async fn unless_victim_has_moved<F: Future<Output = Result<Done>>>(
        &self,
        victim: Option<Ino>,
        refusal: Refusal,
        change: impl Fn(Option<Ino>) -> F,
    ) -> Result<Done> {
        let outcome = change(victim).await;
        let (Some(victim), Err(Error::Refused(Refusal::Changed))) = (victim, &outcome) else {
            return outcome;
        };
        match self.metadata.inode(victim, None).await.map(|view| view.attr.nlink) {
            // Somebody else has removed it, so the mark is true.
            Ok(0) | Err(Error::Refused(Refusal::Stale)) => change(None).await,
            Ok(_) => Err(refusal.into()),
            Err(error) => Err(error),
        }
    }
}
