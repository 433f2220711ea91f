//! Comparing and copying anything but directories. A file gets its name only when it is whole and saved.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use larkfs_base::{Epoch, Ino, MIB, Timestamp};
use larkfs_history::{Answer, Error, Request, Version, child_path};
use larkfs_host::Class;
use larkfs_import::{ImportError, Install, Installment, Replacer, WholeInode};
use larkfs_meta::{Attr, Data, Kind, Refusal};
use pollster::block_on;

use super::SMALL_BYTES_MAX;
use super::source::{CHANGED, Fingerprint, Original, hold};
use super::walk::{Dir, Job, Pass, Slot, TRIES_MAX, Worker, is_outdated};
use crate::tree::{Held, Source, close};

const BATCH_BYTES_MAX: u64 = 4 * MIB as u64;
/// Each step of a file's birth adds a microsecond to the change time of its batch. Any further change takes far longer.
const BIRTH_NANOS_MAX: i128 = 10_000;

pub fn now() -> Timestamp {
    let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Timestamp { seconds: time.as_secs().cast_signed(), nanos: time.subsec_nanos() }
}

/// Files of one directory that have been read, and are yet to be sent.
#[derive(Default)]
struct Batch {
    names: Vec<(Installment, Fingerprint)>,
    bytes: u64,
    metadata_bytes: usize,
}

enum Verdict {
    /// It is in place, or is left to another part or a later job.
    Settled,
    Large,
    Small(Installment, Fingerprint),
}

fn length_of(installment: &Installment) -> u64 {
    if let Replacer::New(whole) = &installment.with { whole.like.attr.size } else { 0 }
}

impl Worker<'_> {
    /// Returns jobs for those that are large.
    pub fn settle_files(&self, dir: &Arc<Dir>, slots: Vec<Slot>) -> Result<Vec<Job>> {
        let (mut jobs, mut due) = (Vec::new(), slots);
        for tries_left in (0..TRIES_MAX).rev() {
            let mut outdated = Vec::new();
            self.note(&dir.path, self.try_files(dir, due, &mut jobs, &mut outdated))?;
            due = Vec::new();
            for Installment { name, .. } in outdated {
                let slot = self.look_up(dir, &name).and_then(|slot| {
                    ensure!(tries_left > 0, "it keeps changing in the destination");
                    Ok(slot)
                });
                self.note(&child_path(&dir.path, &name), slot.map(|it| due.push(it)))?;
            }
            if due.is_empty() {
                break;
            }
        }
        Ok(jobs)
    }

    fn try_files(
        &self,
        dir: &Arc<Dir>,
        slots: Vec<Slot>,
        jobs: &mut Vec<Job>,
        outdated: &mut Vec<Installment>,
    ) -> Result<()> {
        let (source, began) = (hold(self.pass.from, &dir.path).context("cannot read it")?, now());
        let inos = slots.iter().filter_map(|it| Some(it.present?.ino));
        let (versions, mut batch) = (self.versions(inos)?, Batch::default());
        for mut slot in slots {
            let present = slot.present.and_then(|it| versions.get(&it.ino));
            match self.judge(dir, &source, &mut slot, present) {
                Ok(Verdict::Settled) => {}
                Ok(Verdict::Large) => jobs.push(Job::LargeFile(dir.clone(), slot)),
                Ok(Verdict::Small(file, fingerprint)) => {
                    let (bytes, metadata_bytes) = (length_of(&file), file.metadata_bytes());
                    if batch.bytes + bytes > BATCH_BYTES_MAX
                        || batch.metadata_bytes + metadata_bytes > Install::METADATA_BYTES_MAX
                    {
                        self.send(dir, std::mem::take(&mut batch).names, began, outdated)?;
                    }
                    batch.names.push((file, fingerprint));
                    batch.bytes += bytes;
                    batch.metadata_bytes += metadata_bytes;
                }
                Err(error) => self.note(&child_path(&dir.path, &slot.name), Err(error))?,
            }
        }
        self.send(dir, batch.names, began, outdated)
    }

    fn judge(
        &self,
        dir: &Arc<Dir>,
        source: &Held,
        slot: &mut Slot,
        present: Option<&Version>,
    ) -> Result<Verdict> {
        let (path, pass) = (child_path(&dir.path, &slot.name), self.pass);
        let original = self.open_original(Held::open(&child_path(source, &slot.name)))?;
        let size = original.version.attr.size;
        ensure!(!original.found.is_dir(), CHANGED);
        if pass.census.has_other_names(&original.found)? {
            self.linked.add(&original.found, dir, &slot.name);
            return Ok(Verdict::Settled);
        } else if !pass.options.part.has_file(&path, size) {
            return Ok(Verdict::Settled);
        }
        // One with further names would pass its new attributes on to those.
        if let Some(present) = present.filter(|it| it.attr.nlink == 1)
            && self.keep_if_same(&path, &original, present)?
        {
            pass.report.advance(1, size);
            return Ok(Verdict::Settled);
        }
        self.clear_for_file(dir, slot)?;
        Ok(match small_inode(&original)? {
            Some(with) => {
                let file = Installment { name: slot.name.clone(), replaces: slot.present, with };
                Verdict::Small(file, Fingerprint::of(&path, &original.found))
            }
            None => Verdict::Large,
        })
    }

    /// `began` is from before the files were read.
    fn send(
        &self,
        dir: &Dir,
        files: Vec<(Installment, Fingerprint)>,
        began: Timestamp,
        outdated: &mut Vec<Installment>,
    ) -> Result<()> {
        let is_fault_of_one = |error: &anyhow::Error| {
            matches!(error.downcast_ref(), Some(ImportError::Refused(Refusal::Invalid | Refusal::XattrsFull)))
        };
        if files.is_empty() {
            return Ok(());
        }
        let names = || files.iter().map(|(it, _)| it);
        match self.install(dir, names().cloned().collect(), began) {
            Ok(_) => {
                for it in names() {
                    self.pass.report.advance(1, length_of(it));
                    self.note_copied(&child_path(&dir.path, &it.name), length_of(it));
                }
                self.note_batch(dir, &files, began)?
            }
            Err(error) if is_outdated(&error) => outdated.extend(names().cloned()),
            Err(error) if files.len() > 1 && is_fault_of_one(&error) => {
                files.into_iter().try_for_each(|it| self.send(dir, vec![it], began, outdated))?
            }
            Err(error) => {
                let &why = error.downcast_ref::<ImportError>().ok_or(Error::NodeGone)?;
                names().try_for_each(|it| self.note(&child_path(&dir.path, &it.name), Err(why.into())))?
            }
        }
        Ok(())
    }

    /// A copy that somebody has already changed or replaced is left out, and so compared by the next run.
    fn note_batch(&self, dir: &Dir, files: &[(Installment, Fingerprint)], began: Timestamp) -> Result<()> {
        let first = files.iter().map(|(it, _)| &it.name).min().cloned();
        let entries =
            BTreeMap::from_iter(block_on(self.history.list_page(Epoch::END, dir.ino, first))?.items);
        let ino_of = |it: &Installment| entries.get(&it.name).map(|it| it.ino);
        let copies = self.versions(files.iter().filter_map(|(it, _)| ino_of(it)))?;
        let nanos = |it: Timestamp| i128::from(it.seconds) * 1_000_000_000 + i128::from(it.nanos);
        for (file, original) in files {
            let copy = ino_of(file).and_then(|it| copies.get(&it)).map(|it| &it.attr);
            let is_new = |it: &&Attr| (0..BIRTH_NANOS_MAX).contains(&(nanos(it.ctime) - nanos(began)));
            self.note_same(&child_path(&dir.path, &file.name), *original, copy.filter(is_new));
        }
        Ok(())
    }

    /// For a copy that has the bytes which were read under that fingerprint.
    fn note_same(&self, path: &Path, original: Fingerprint, copy: Option<&Attr>) {
        let Pass { census, ledger, report, .. } = self.pass;
        match copy {
            _ if !census.has(original) => report.fail(path, CHANGED),
            Some(copy) if census.is_dated(original) => ledger.add(original, copy),
            _ => {}
        }
    }

    pub fn note_copied(&self, path: &Path, bytes: u64) {
        self.note_mended(path);
        let mut summary = self.pass.report.summary();
        summary.names_copied += 1;
        summary.bytes_copied += bytes;
    }

    /// Returns false if it must be copied. Otherwise it now has the original's attributes too.
    pub fn keep_if_same(&self, path: &Path, original: &Original, present: &Version) -> Result<bool> {
        let (wanted, attr) = (&original.version, &present.attr);
        let essence = |it: &Attr| (it.kind, it.size, it.mtime, it.rdev);
        if essence(&wanted.attr) != essence(attr) {
            return Ok(false);
        }
        let fingerprint = Fingerprint::of(path, &original.found);
        let is_doubted = self.pass.is_verifying || !self.pass.ledger.has(fingerprint, attr);
        let source =
            Source { history: &self.history, snapshot: Epoch::END, class: Class::Read, progress: &|_| () };
        let is_same = match attr.kind {
            Kind::File if self.has_lost_data(attr.ino)? => false,
            Kind::File if is_doubted => {
                block_on(source.has_contents_of(&original.held, attr)).context("cannot compare it")?
            }
            Kind::Symlink if is_doubted => {
                original.held.target()?.as_bytes()
                    == block_on(self.history.read(Epoch::END, attr.ino, 0..attr.size))?
            }
            _ => true,
        };
        if is_same && !present.has_attributes_of(wanted) {
            original.check_is_unchanged()?;
            self.reach_to_change(path, present, wanted)?.set_attributes(wanted)?;
            self.pass.report.summary().attributes_set += 1;
            self.note_mended(path);
        } else if is_same && !self.pass.is_verifying {
            self.note_same(path, fingerprint, Some(attr));
            self.pass.report.summary().unchanged += 1;
        }
        Ok(is_same)
    }

    fn has_lost_data(&self, ino: Ino) -> Result<bool> {
        let is_true =
            |request| block_on(self.history.request(request)).map(|it| matches!(it, Answer::Truth(true)));
        let known = self.suspects.borrow().get(&ino.shard()).copied();
        let is_suspect = known.map_or_else(|| is_true(Request::SuspectsLoss(Epoch::END, ino)), Ok)?;
        self.suspects.borrow_mut().insert(ino.shard(), is_suspect);
        Ok(is_suspect && is_true(Request::HasLostData(Epoch::END, ino))?)
    }

    pub fn copy_large(&self, dir: &Dir, slot: Slot) -> Result<()> {
        let original = self.open_original(hold(self.pass.from, &child_path(&dir.path, &slot.name)))?;
        self.copy(dir, slot, &original).map(drop)
    }

    /// Of any size, and by itself.
    pub fn copy(&self, dir: &Dir, slot: Slot, original: &Original) -> Result<Attr> {
        ensure!(!original.found.is_dir(), CHANGED);
        let (path, size, written) =
            (child_path(&dir.path, &slot.name), original.version.attr.size, Cell::new(0));
        let (with, unnamed) = match small_inode(original)? {
            Some(with) => (with, None),
            None => {
                let progress = |bytes| {
                    written.update(|sum| sum + bytes);
                    self.pass.report.advance(0, bytes)
                };
                let unnamed = self.write_unnamed(dir, original, progress)?;
                (Replacer::Unnamed(Ino::from_number(unnamed.metadata()?.ino())), Some(unnamed))
            }
        };
        original.check_is_unchanged()?;
        let attr = self.name(dir, slot, &with)?;
        self.note_same(&path, Fingerprint::of(&path, &original.found), Some(&attr));
        self.pass.report.advance(1, size - written.get());
        self.note_copied(&path, if unnamed.is_some() { written.get() } else { size });
        Ok(attr)
    }

    /// Gives the name to an inode, whatever else has it by now.
    pub fn name(&self, dir: &Dir, mut slot: Slot, with: &Replacer) -> Result<Attr> {
        let (existing, linked) = match with {
            Replacer::Link(attr) => (Some(attr.ino), Some(**attr)),
            Replacer::Unnamed(ino) => (Some(*ino), None),
            Replacer::Nothing | Replacer::New(_) => (None, None),
        };
        for _ in 0..TRIES_MAX {
            if let Some(ino) = existing.filter(|&it| slot.present.is_some_and(|present| present.ino == it)) {
                return Ok(self.version(ino)?.attr);
            }
            self.clear_for_file(dir, &mut slot)?;
            let installment =
                Installment { name: slot.name.clone(), replaces: slot.present, with: with.clone() };
            match self.install(dir, vec![installment], now()) {
                Err(error) if is_outdated(&error) => slot = self.look_up(dir, &slot.name)?,
                made => return made?.or(linked).context("the node has made no inode"),
            }
        }
        anyhow::bail!("it keeps changing in the destination")
    }

    /// Returns a descriptor that only reads. Until the file has a name, that keeps it from being deleted.
    fn write_unnamed(&self, dir: &Dir, original: &Original, progress: impl Fn(u64)) -> Result<File> {
        let within = self.reach(&dir.path, dir.ino)?;
        let copy = File::options().write(true).mode(0o600).custom_flags(libc::O_TMPFILE).open(&*within);
        let copy = copy.context("cannot write it")?;
        original.copy_into(&copy, progress)?;
        copy.sync_all().context("cannot write it")?;
        let kept = File::open(format!("/proc/self/fd/{}", copy.as_raw_fd()))?;
        // A file that is still open for writing would be marked as unfinished if this machine died.
        close(copy).context("cannot write it")?;
        Held::of(&kept)?.set_attributes(&original.version).map(|()| kept)
    }
}

/// `None` for a file that does not go in a batch.
fn small_inode(original: &Original) -> Result<Option<Replacer>> {
    if original.version.attr.size > SMALL_BYTES_MAX || original.has_holes()? {
        return Ok(None);
    }
    let contents = Some(original.contents()?).filter(|it| !it.is_empty()).map(Data::Inline);
    Ok(Some(Replacer::New(Box::new(WholeInode { like: original.version.clone(), contents }))))
}
