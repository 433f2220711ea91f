//! Truncating a file of very many extents, such as a disk image, in steps from its end.
//!
//! In one entry that would stop every replica's node for seconds, or not fit in a message at all.
//! A reader may meanwhile see the file at a size in between, but never with other bytes.

use larkfs_base::Ino;
use larkfs_meta::{SetAttr, Submit};

use crate::submit::check_is_due;
use crate::{Failure, Manager};

/// Some milliseconds of work.
const EXTENTS_PER_STEP: usize = 2048;

impl Manager {
    /// Leaves at most one step's extents beyond `size`, for the change itself.
    pub(crate) async fn approach_size(&self, submit: &Submit, ino: Ino, size: u64) -> Result<(), Failure> {
        let (mut cuts, mut from) = (Vec::new(), size);
        while let Some(cut) = self.tip(|state| state.offset_past(ino, from, EXTENTS_PER_STEP)) {
            cuts.push(cut);
            from = cut;
            // Lets the node's other work in.
            self.barrier().await?;
        }
        for cut in cuts.into_iter().rev() {
            let step = self.commit(submit.now, |draft| {
                check_is_due(draft, submit)?;
                if draft.state().attr(ino)?.size > cut {
                    draft.set_attr(ino, &SetAttr { size: Some(cut), ..SetAttr::default() })?;
                }
                Ok(())
            });
            step.await?;
        }
        Ok(())
    }
}
