//! Sparse files. Every look must show the file as some prefix of its edits left it: no shorter a prefix
//! than was saved, or read on another node, before the look began.

use std::collections::BTreeMap;

use super::ledgers::is_guarded;
use super::writes::split_point;
use super::{Promise, Report};
use crate::content::{self, CELL_BYTES, Mark};
use crate::history::{Edit, Gaze};
use crate::{Call, Event, Fault, History, Reply};

#[derive(Default)]
struct Life<'a> {
    /// Each is atomic. Version `n` of the file is what the first `n` make.
    edits: Vec<(&'a Event, Edit)>,
    /// Linux may split a write at the end of its first page. Such a write is two edits, and this says where the first ends.
    first_pieces: BTreeMap<usize, u64>,
    looks: Vec<(&'a Event, Gaze, &'a Reply)>,
    is_removed: bool,
}

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    digest: u64,
}

impl Contents {
    fn put(&mut self, at: u64, bytes: &[u8]) {
        let place = &mut self.bytes[at as usize..][..bytes.len()];
        self.digest ^= content::digest(place, at) ^ content::digest(bytes, at);
        place.copy_from_slice(bytes);
    }

    fn clear(&mut self, from: u64, to: u64) {
        let to = to.min(self.size());
        if from < to {
            self.put(from, &vec![0; (to - from) as usize]);
        }
    }

    fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    fn grow(&mut self, size: u64) {
        self.bytes.resize(self.size().max(size) as usize, 0);
    }

    fn apply(&mut self, edit: Edit, split_at: Option<u64>) {
        let bytes = |cells| cells * CELL_BYTES;
        match edit {
            Edit::Write { cell, mark } => {
                let end = split_at.unwrap_or(bytes(cell) + mark.bytes());
                self.grow(end);
                self.put(bytes(cell), &mark.fill(cell)[..(end - bytes(cell)) as usize]);
            }
            Edit::Punch { cell, cells, grow } => {
                self.grow(if grow { bytes(cell + cells) } else { 0 });
                self.clear(bytes(cell), bytes(cell + cells));
            }
            Edit::Resize { cells } => {
                self.clear(bytes(cells), u64::MAX);
                self.bytes.resize(bytes(cells) as usize, 0);
            }
            Edit::Reserve { cells } => self.grow(bytes(cells)),
            Edit::Speckle { .. } | Edit::Save => {}
        }
    }

    /// Whether no cell that touches these bytes has been written.
    fn is_blank(&self, from: u64, to: u64) -> bool {
        let cells = self.bytes.as_chunks::<{ CELL_BYTES as usize }>().0.iter();
        let mut cells = cells.take(to.div_ceil(CELL_BYTES) as usize).skip((from / CELL_BYTES) as usize);
        cells.all(|cell| cell[..8] == Mark::BLANK.0.to_le_bytes())
    }

    /// A hole may be passed off as data, but never data as a hole.
    fn explains(&self, gaze: Gaze, reply: &Reply) -> bool {
        let end = self.size();
        match (gaze, reply) {
            (_, &Reply::Size(size)) => size == end,
            (_, &Reply::Shape { size, digest }) => (size, digest) == (end, self.digest),
            (Gaze::Seek { from, for_data }, &Reply::Offset(found)) => match (found, for_data) {
                (None, true) => self.is_blank(from, end),
                (None, false) => from >= end,
                (Some(at), true) => (from..end).contains(&at) && (at == from || self.is_blank(from, at)),
                (Some(at), false) => from < end && (from..=end).contains(&at) && self.is_blank(at, at + 1),
            },
            _ => false,
        }
    }
}

pub(super) fn check(history: &History, report: &mut Report) {
    let mut lives: BTreeMap<u64, Life> = BTreeMap::new();
    for event in &history.events {
        match (&event.call, &event.reply) {
            (&Call::Edit { id, edit: Edit::Speckle { cell, count, mark } }, _) => {
                let life = lives.entry(id).or_default();
                Edit::specks(cell, count)
                    .for_each(|cell| life.add(history, event, Edit::Write { cell, mark }));
            }
            (&Call::Edit { id, edit }, _) => lives.entry(id).or_default().add(history, event, edit),
            (&Call::Look { id, gaze }, Some(reply)) if event.fault().is_none() => {
                lives.entry(id).or_default().looks.push((event, gaze, reply));
            }
            (&Call::RemoveStencil { id }, _) => lives.entry(id).or_default().is_removed = true,
            _ => {}
        }
    }
    for event in history.events.iter().filter(|event| event.fault() == Some(&Fault::NotFound)) {
        if matches!(event.call, Call::OpenStencil { id } if lives.get(&id).is_none_or(|it| !it.is_removed)) {
            report.blame(Promise::Namespace, "a file that was listed is missing", &[event]);
        }
    }
    lives.values().for_each(|life| life.check(history, report));
}

impl<'a> Life<'a> {
    fn add(&mut self, history: &History, event: &'a Event, edit: Edit) {
        if let Edit::Write { cell, mark } = edit
            && let Some(byte) = split_point(history, cell, mark)
        {
            self.first_pieces.insert(self.edits.len(), byte);
            self.edits.push((event, edit));
        }
        self.edits.push((event, edit));
    }

    /// The oldest version that `look` may show on account of saves and its own node's edits, and the newest.
    fn bounds(&self, look: &Event) -> (usize, usize) {
        let saves = |&(event, edit): &(&Event, Edit)| event.is_done() && !matches!(edit, Edit::Write { .. });
        let before = &self.edits[..self.edits.partition_point(|(event, _)| event.ended < look.began)];
        // That they were saved in the end proves that their node had not crashed by the time of the look.
        let is_own = before.last().is_some_and(|(event, _)| event.node == look.node)
            && self.edits[before.len()..].iter().any(saves);
        let oldest =
            if is_own { before.len() } else { before.iter().rposition(saves).map_or(0, |at| at + 1) };
        (oldest, self.edits.partition_point(|(event, _)| event.began <= look.ended))
    }

    /// For each look, the versions within its bounds that explain it.
    fn explanations(&self, bounds: &[(usize, usize)]) -> Vec<Vec<usize>> {
        let (mut contents, mut found) = (Contents::default(), vec![Vec::new(); self.looks.len()]);
        for version in 0..=self.edits.len() {
            for (index, &(_, gaze, reply)) in self.looks.iter().enumerate() {
                if (bounds[index].0..=bounds[index].1).contains(&version) && contents.explains(gaze, reply) {
                    found[index].push(version);
                }
            }
            if let Some(&(_, edit)) = self.edits.get(version) {
                contents.apply(edit, self.first_pieces.get(&version).copied());
            }
        }
        found
    }

    fn check(&self, history: &History, report: &mut Report) {
        let bounds: Vec<_> = self.looks.iter().map(|(look, ..)| self.bounds(look)).collect();
        let (writer, mut seen) = (self.edits.first().map(|(event, _)| event.node), Vec::new());
        let explanations = self.explanations(&bounds);
        for ((&(look, gaze, _), &(saved, newest)), versions) in
            self.looks.iter().zip(&bounds).zip(explanations)
        {
            let sighting = seen.iter().filter(|(_, read): &&(usize, &Event)| read.ended < look.began);
            let sighting =
                sighting.max_by_key(|(version, _)| *version).filter(|(version, _)| *version > saved);
            let promise = match gaze {
                // These take a page at a time, so only a file at rest has one right answer.
                Gaze::Pages { opened_at, .. } if saved < newest || !is_guarded(history, look, opened_at) => {
                    continue;
                }
                Gaze::Read if history.buffered_reads && saved < newest && versions.is_empty() => continue,
                Gaze::Pages { .. } => Promise::Copies,
                _ => Promise::Holes,
            };
            report.count(promise);
            let oldest = sighting.map_or(saved, |&(version, _)| version);
            match versions.into_iter().find(|&version| version >= oldest) {
                Some(version) if gaze == Gaze::Read && Some(look.node) != writer => {
                    seen.push((version, look))
                }
                Some(_) => {}
                None => {
                    let mut edits: Vec<&Event> = self.edits[..newest].iter().rev().map(|it| it.0).collect();
                    edits.dedup();
                    let shown =
                        [look].into_iter().chain(sighting.map(|it| it.1)).chain(edits.into_iter().take(6));
                    let what =
                        format!("no version from {oldest} to {newest} explains this (latest edits first)");
                    report.blame(promise, &what, &shown.collect::<Vec<_>>());
                }
            }
        }
    }
}
