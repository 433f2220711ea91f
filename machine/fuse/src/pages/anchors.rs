//! Keeping an `exit` or `munmap` waiting for stores that a drop has taken from it.
//!
//! Those calls wait only for pages that are dirty or being written. A drop writes one page at a time, and saving each
//! before the next would cost a commit for each. So the first write-back is held as an *anchor*, while another drop takes
//! the pages behind it. It is answered once all of their stores have been saved.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use larkfs_base::Ino;

use super::Pages;
use crate::guard::WHOLE_FILE;

/// A program that never stops storing would give a drop a new anchor after each save, and keep it from ending.
/// So from this many on, the file gets no new page until its drops are over.
const ANCHORS_BEFORE_DELAYING_FILLS: u32 = 2;
/// A `close`, an `fsync` or a truncation stops the kernel from writing further pages until the anchor has been answered.
const QUIET_TIME_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Anchors {
    /// The request that is the anchor, until its save begins.
    gathering: Cell<Option<u64>>,
    /// How many write-backs it has stood for.
    gathered: Cell<u64>,
    /// Since the file last had no drop under way.
    pub count: Cell<u32>,
}

impl Anchors {
    pub fn are_too_many(&self) -> bool {
        self.count.get() >= ANCHORS_BEFORE_DELAYING_FILLS
    }
}

/// What is to become of a write-back that may be part of a drop.
pub(crate) enum Anchoring {
    /// The pages behind it have been gathered, and it must be held until they are saved.
    Hold,
    /// An anchor stands for it.
    Answer,
}

impl Pages {
    /// For the write-back `request` of one page that ends at `end`, whose stores have been buffered.
    pub async fn anchor(&self, ino: Ino, request: u64, end: u64) -> Anchoring {
        let Some(file) = self.file(ino) else { return Anchoring::Answer };
        let anchors = &file.anchors;
        match anchors.gathering.get() {
            Some(anchor) if anchor < request => {
                anchors.gathered.update(|count| count + 1);
                return Anchoring::Answer;
            }
            // A program that is already waiting may have passed the page of a later request.
            Some(_) => return Anchoring::Hold,
            None => anchors.count.update(|count| count + 1),
        }
        anchors.gathering.set(Some(request));
        scopeguard::defer!(anchors.gathering.set(None));
        let mut rest = pin!(self.drop_range(ino, &file, end..WHOLE_FILE.end, false));
        loop {
            let gathered = anchors.gathered.get();
            if self.host.timeout(QUIET_TIME_MAX, &mut rest).await.is_ok()
                || anchors.gathered.get() == gathered
            {
                return Anchoring::Hold;
            }
        }
    }
}
