//! Clearing the extents out of a large hole, a bounded change at a time.

use std::rc::Rc;

use larkfs_base::Ino;
use larkfs_meta::Redirect;

use crate::{Failure, Manager};

impl Manager {
    pub(crate) async fn clear_hole(&self, ino: Ino) -> Result<(), Redirect> {
        while self.tip(|state| state.uncleared(ino)).is_some() {
            let cleared = self.commit(self.host().wall_clock(), |draft| {
                draft.clear_some(ino);
                Ok(())
            });
            if let Err(Failure::Redirect(redirect)) = cleared.await {
                return Err(redirect);
            }
        }
        Ok(())
    }

    /// The last manager may have left some, and their clients may be gone too.
    pub(crate) async fn clear_old_holes(self: Rc<Self>) -> Result<(), Redirect> {
        for ino in self.applied(|state| state.files_with_uncleared_holes()) {
            self.clear_hole(ino).await?;
        }
        Ok(())
    }
}
