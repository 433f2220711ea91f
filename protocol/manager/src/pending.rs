//! Merging a file's pending writes and holes into its extent map, a bounded change at a time.

use std::rc::Rc;

use larkfs_base::Ino;
use larkfs_meta::Redirect;

use crate::{Failure, Manager};

impl Manager {
    /// Returns once the file has nothing pending at the tip of the log.
    pub(crate) async fn merge_pending(&self, ino: Ino) -> Result<(), Redirect> {
        if !self.tip(|state| state.has_pending(ino)).await {
            return Ok(());
        }
        // Every request for the file waits here. If each took steps of its own, they would crowd out the shard's others.
        self.merged.wait_until(|| self.merging.borrow_mut().insert(ino)).await;
        scopeguard::defer! {
            self.merging.borrow_mut().remove(&ino);
            self.merged.notify();
        }
        while self.tip(|state| state.has_pending(ino)).await {
            self.host().meters().add("manager_merge_steps", 1);
            let merged = self.commit(self.host().wall_clock(), |draft| {
                draft.merge_some(ino);
                Ok(())
            });
            if let Err(Failure::Redirect(redirect)) = merged.await {
                return Err(redirect);
            }
        }
        Ok(())
    }

    /// The last manager may have left some, and their clients may be gone too.
    pub(crate) async fn merge_inherited(self: Rc<Self>) -> Result<(), Redirect> {
        let mut from = Ino::default();
        while let Some(ino) = self.applied(|state| state.next_with_pending(from)).await {
            self.merge_pending(ino).await?;
            from = Ino(ino.0 + 1);
        }
        Ok(())
    }
}
