//! Many programs copy a file when its `rename` has failed, as `shutil.move` does, and would so publish the very part that
//! was refused. So this node remembers those refusals, and refuses the copy for as long as it would the `rename`.
//!
//! A copy that is made in place must be refused before any of its bytes are known, so that goes by signs. One that is made
//! under another name and then renamed is known by its bytes.

use std::cell::RefCell;
use std::collections::VecDeque;

use larkfs_base::Ino;
use larkfs_meta::{Entry, Kind, Name};

use super::Changes;
use crate::{Error, Result};

const REFUSALS_MAX: usize = 1024;
/// As in Linux.
const LINKS_FOLLOWED_MAX: usize = 40;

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
    /// The file that it would have replaced, and those that a copy would empty if that is a symbolic link.
    replaced: Vec<Ino>,
    thread: u32,
    /// Whether that thread has opened the part since, and so may have its bytes.
    was_opened: bool,
    /// Whether any program here has had it open since. Without that, a file with the same bytes is no copy.
    may_be_copied: bool,
}

impl RefusedRenames {
    /// The parts of which this may be a copy, and whether it would take the place of the file that they were to replace.
    fn suspects(&self, target: &Target, thread: u32, is_open: impl Fn(Ino) -> bool) -> Vec<(Ino, bool)> {
        let suspect = |it: &RefusedRename| {
            let is_its_target = match *target {
                Target::New(dir, name) => (it.to.0, &it.to.1) == (dir, name),
                Target::Old(ino) if ino == it.part => return None,
                Target::Old(ino) => it.replaced.contains(&ino),
            };
            let has_read = it.was_opened && it.thread == thread;
            (is_its_target && (has_read || is_open(it.part))).then_some((it.part, !it.replaced.is_empty()))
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
        let replaced = self.files_behind(to.0, to.1).await;
        tracing::warn!(
            file = ?String::from_utf8_lossy(from.1.as_bytes()),
            "a file gets no new name, because it may lack writes; make it again, or accept it with `touch`"
        );
        let (to, thread, mut refused) =
            ((to.0, to.1.clone()), self.thread(), self.refused_renames.0.borrow_mut());
        let may_be_copied =
            self.files.is_read(part) || refused.iter().any(|it| it.part == part && it.may_be_copied);
        refused.retain(|it| (it.part, &it.to) != (part, &to));
        refused.push_front(RefusedRename { part, to, replaced, thread, was_opened: false, may_be_copied });
        refused.truncate(REFUSALS_MAX);
    }

    pub fn note_open(&self, ino: Ino) {
        for refused in self.refused_renames.0.borrow_mut().iter_mut() {
            refused.may_be_copied |= refused.part == ino;
            refused.was_opened |=
                (refused.part, refused.thread) == (ino, self.thread()) && refused.thread != 0;
        }
    }

    /// What the name leads to, at each step. The mount's own path is not known here, so any tail of an absolute link may be within it.
    async fn files_behind(&self, dir: Ino, name: &Name) -> Vec<Ino> {
        let (mut found, mut paths) = (Vec::new(), vec![(dir, name.as_bytes().to_vec())]);
        while found.len() < LINKS_FOLLOWED_MAX
            && let Some((start, path)) = paths.pop()
        {
            let Some((dir, Entry { ino, kind, .. })) = self.walk(start, &path).await else { continue };
            found.push(ino);
            if kind == Kind::Symlink
                && let Ok(link) = self.metadata.readlink(ino).await
            {
                let tails = (0..link.len()).filter(|&at| link[0] == b'/' && link[at] == b'/');
                paths.extend(tails.map(|at| (Ino::ROOT, link[at..].to_vec())));
                paths.extend((!link.starts_with(b"/")).then(|| (dir, link.to_vec())));
            }
        }
        found
    }

    /// The last name's directory, and what it has there.
    async fn walk(&self, start: Ino, path: &[u8]) -> Option<(Ino, Entry)> {
        let (mut at, mut last) = (start, None);
        for name in path.split(|&byte| byte == b'/').filter(|it| !matches!(*it, b"" | b".")) {
            last = match name {
                b".." => None,
                _ => Some((at, self.found_at(at, &Name::new(name).ok()?).await?)),
            };
            at = match last {
                Some((_, entry)) => entry.ino,
                None => self.metadata.getattr(at).await.ok()?.parent,
            };
        }
        last
    }

    pub(super) async fn check_is_no_copy(&self, target: Target<'_>) -> Result<()> {
        for (part, replaces) in
            self.refused_renames.suspects(&target, self.thread(), |it| self.files.is_read(it))
        {
            if self.is_still_refused(part, replaces).await {
                return Err(Error::WritesLost);
            }
        }
        Ok(())
    }

    /// The files that have been refused this name here, still would be, and may have been copied.
    pub async fn parts_refused(&self, dir: Ino, name: &[u8]) -> Vec<Ino> {
        let wanted_it =
            |it: &&RefusedRename| it.may_be_copied && (it.to.0, it.to.1.as_bytes()) == (dir, name);
        let refused = Vec::from_iter(
            self.refused_renames
                .0
                .borrow()
                .iter()
                .filter(wanted_it)
                .map(|it| (it.part, !it.replaced.is_empty())),
        );
        let mut parts = Vec::new();
        for (part, replaces) in refused {
            parts.extend(self.is_still_refused(part, replaces).await.then_some(part));
        }
        parts
    }

    async fn is_still_refused(&self, part: Ino, replaces: bool) -> bool {
        let loss = self.writer.gather_writes(part).await.ok().flatten();
        if loss.is_none() {
            self.refused_renames.0.borrow_mut().retain(|it| it.part != part);
        }
        loss.is_some_and(|loss| replaces || !loss.is_reported)
    }
}
