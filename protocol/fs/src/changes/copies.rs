//! Many programs copy a file when its `rename` has failed, as `shutil.move` does, and would so publish the very part that
//! was refused. So this node remembers those refusals, and refuses the copy for as long as it would the `rename`.

use std::cell::RefCell;
use std::collections::VecDeque;

use larkfs_base::Ino;
use larkfs_meta::Name;

use super::Changes;
use crate::{Error, Result};

const REFUSALS_MAX: usize = 1024;

/// What a call is about to make or empty.
pub(super) enum Target<'a> {
    New(Ino, &'a Name),
    Old(Ino),
}

/// The renames that have been refused here because their files lacked writes, the latest first.
#[derive(Default)]
pub(super) struct RefusedRenames(RefCell<VecDeque<RefusedRename>>);

struct RefusedRename {
    part: Ino,
    to: (Ino, Name),
    replaced: Option<Ino>,
    thread: u32,
    /// Whether that thread has opened the part since, and so may have its bytes.
    was_opened: bool,
}

impl RefusedRenames {
    /// The parts of which this may be a copy, and whether it would take the place of the file that they were to replace.
    fn suspects(&self, target: &Target, thread: u32, is_open: impl Fn(Ino) -> bool) -> Vec<(Ino, bool)> {
        let suspect = |it: &RefusedRename| {
            let is_its_target = match *target {
                Target::New(dir, name) => (it.to.0, &it.to.1) == (dir, name),
                Target::Old(ino) if ino == it.part => return None,
                Target::Old(ino) => it.replaced == Some(ino),
            };
            let has_read = it.was_opened && it.thread == thread;
            (is_its_target && (has_read || is_open(it.part))).then_some((it.part, it.replaced.is_some()))
        };
        self.0.borrow().iter().filter_map(suspect).collect()
    }
}

impl Changes {
    fn thread(&self) -> u32 {
        self.user.map_or(0, |it| it.thread)
    }

    pub(super) async fn note_refused_rename(&self, from: (Ino, &Name), to: (Ino, &Name)) {
        let Some(part) = self.found_at(from.0, from.1).await.map(|it| it.ino) else { return };
        let replaced = self.found_at(to.0, to.1).await.map(|it| it.ino);
        tracing::warn!(
            file = ?String::from_utf8_lossy(from.1.as_bytes()),
            "a file gets no new name, because it may lack writes; make it again, or accept it with `touch`"
        );
        let (to, thread, mut refused) =
            ((to.0, to.1.clone()), self.thread(), self.refused_renames.0.borrow_mut());
        refused.retain(|it| (it.part, &it.to) != (part, &to));
        refused.push_front(RefusedRename { part, to, replaced, thread, was_opened: false });
        refused.truncate(REFUSALS_MAX);
    }

    pub fn note_open(&self, ino: Ino) {
        for refused in self.refused_renames.0.borrow_mut().iter_mut() {
            refused.was_opened |=
                (refused.part, refused.thread) == (ino, self.thread()) && refused.thread != 0;
        }
    }

    pub(super) async fn check_is_no_copy(&self, target: Target<'_>) -> Result<()> {
        for (part, replaces) in
            self.refused_renames.suspects(&target, self.thread(), |it| self.files.is_read(it))
        {
            match self.writer.gather_writes(part).await {
                Ok(Some(loss)) if replaces || !loss.is_reported => return Err(Error::WritesLost),
                Ok(Some(_)) => {}
                Ok(None) | Err(_) => self.refused_renames.0.borrow_mut().retain(|it| it.part != part),
            }
        }
        Ok(())
    }
}
