//! Files that have several names in the source. They come last, once all their directories are there, and one part has all
//! the names of each.

use std::collections::BTreeMap;
use std::fs::Metadata;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Result, ensure};
use larkfs_history::child_path;
use larkfs_import::Replacer;
use larkfs_meta::{Attr, Name};

use super::source::{CHANGED, Identity, Original, hold};
use super::walk::{Dir, Job, Slot, Worker};

type Names = Vec<(Arc<Dir>, Name)>;

#[derive(Default)]
pub struct LinkedFiles(Mutex<BTreeMap<Identity, Names>>);

impl LinkedFiles {
    pub fn add(&self, found: &Metadata, dir: &Arc<Dir>, name: &Name) {
        let mut files = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        files.entry(Identity::of(found)).or_default().push((dir.clone(), name.clone()));
    }

    pub fn take_jobs(&self) -> Vec<Job> {
        let job = |mut names: Names| {
            names.sort_by(|a, b| (&a.0.path, &a.1).cmp(&(&b.0.path, &b.1)));
            Job::Links(names)
        };
        std::mem::take(&mut *self.0.lock().unwrap_or_else(PoisonError::into_inner))
            .into_values()
            .map(job)
            .collect()
    }
}

impl Worker<'_> {
    pub fn settle_links(&self, names: &[(Arc<Dir>, Name)]) -> Result<()> {
        let paths = Vec::from_iter(names.iter().map(|(dir, name)| child_path(&dir.path, name)));
        if !self.pass.options.part.has(&paths[0]) {
            return Ok(());
        }
        let settle = || {
            let original = self.open_original(hold(self.pass.from, &paths[0]))?;
            ensure!(
                names.len() as u64 <= Identity::of(&original.found).name_count,
                "the source shows other files just like it under its inode number: import each subvolume by itself"
            );
            let slots =
                names.iter().map(|(dir, name)| self.look_up(dir, name)).collect::<Result<Vec<_>>>()?;
            let (attr, done) = self.provide_file(names, &slots, &original)?;
            for (index, slot) in slots.into_iter().enumerate().filter(|(index, _)| *index != done) {
                self.note(&paths[index], self.link(&names[index].0, slot, &original, attr))?;
            }
            Ok(())
        };
        let Err(error) = settle() else { return Ok(()) };
        self.note(&paths[0], Err(error))?;
        paths[1..]
            .iter()
            .for_each(|it| self.pass.report.fail(it, format!("it is a name of {}", paths[0].display())));
        Ok(())
    }

    /// An inode that equals the original, and the index of a name that it has. One that is there is kept only if it has no
    /// names but these, so files that the source has parted are parted too.
    fn provide_file(
        &self,
        names: &[(Arc<Dir>, Name)],
        slots: &[Slot],
        original: &Original,
    ) -> Result<(Attr, usize)> {
        let mut candidates = BTreeMap::new();
        for (index, present) in slots.iter().enumerate().filter_map(|(index, it)| Some((index, it.present?)))
        {
            candidates.entry(present.ino).or_insert((index, 0)).1 += 1;
        }
        for (ino, (index, count)) in candidates {
            let (present, (dir, name)) = (self.version(ino)?, &names[index]);
            if present.attr.nlink == count
                && self.keep_if_same(&child_path(&dir.path, name), original, &present)?
            {
                self.pass.report.advance(1, present.attr.size);
                return Ok((present.attr, index));
            }
        }
        Ok((self.copy(&names[0].0, slots[0].clone(), original)?, 0))
    }

    fn link(&self, dir: &Dir, slot: Slot, original: &Original, target: Attr) -> Result<()> {
        let path = child_path(&dir.path, &slot.name);
        self.pass.report.advance(1, target.size);
        let found = hold(self.pass.from, &path)?.metadata()?;
        ensure!(Identity::of(&found) == Identity::of(&original.found), CHANGED);
        if slot.present.is_none_or(|it| it.ino != target.ino) {
            self.name(dir, slot, &Replacer::Link(Box::new(target)))?;
            self.note_copied(&path, 0);
        }
        Ok(())
    }
}
