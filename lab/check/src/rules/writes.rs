//! For each write to a ledger or log: from when, and by which promise, readers must see it.

use std::collections::BTreeMap;

use super::Promise;
use crate::content::{CELL_BYTES, Mark, Run};
use crate::history::{Session, Shared};
use crate::{Call, Event, History, OutageKind, Reply};

const PAGE_BYTES: u64 = 4096;

/// Where Linux may split a write that begins inside a page.
pub(super) fn split_point(history: &History, cell: u64, mark: Mark) -> Option<u64> {
    let bytes = cell * CELL_BYTES..(cell + mark.cells()) * CELL_BYTES;
    Some(bytes.start.next_multiple_of(PAGE_BYTES))
        .filter(|byte| history.buffered_reads && (bytes.start + 1..bytes.end).contains(byte))
}

pub(super) struct Write<'a> {
    pub event: &'a Event,
    pub session: Session,
    pub cell: u64,
    pub mark: Mark,
    /// Linux sends a buffered write that begins inside a page in two pieces, and the first ends at this byte.
    pub split_at: Option<u64>,
    /// The first successful save of its session that followed it.
    pub saved: Option<&'a Event>,
    /// The first read on another node to show it, or a later write of its session.
    seen: Option<&'a Event>,
}

#[derive(Default)]
pub(super) struct Writes<'a> {
    /// In the order of issue.
    pub by_file: BTreeMap<Shared, Vec<Write<'a>>>,
    places: BTreeMap<(Shared, Mark), usize>,
}

impl<'a> Write<'a> {
    pub fn end(&self) -> u64 {
        match self.split_at.filter(|_| self.event.found_no_room()) {
            Some(byte) => byte / CELL_BYTES,
            None => self.cell + self.mark.cells(),
        }
    }

    /// The promise that `read` breaks if it misses this write, and the event that made it binding.
    pub fn owed_to(&self, read: &Event) -> Option<(Promise, &'a Event)> {
        let before = |event: &&Event| event.ended < read.began && !self.event.found_no_room();
        if let Some(save) = self.saved.filter(before) {
            let promise = match save.call {
                Call::Stop => Promise::StopSaves,
                Call::Save { close: true, .. } => Promise::CloseSaves,
                _ => Promise::FsyncSaves,
            };
            return Some((promise, save));
        }
        // That it was saved in the end proves that its node had not crashed by the time of the read.
        if self.saved.is_some() && self.event.node == read.node && before(&self.event) {
            return Some((Promise::OwnWrites, self.event));
        }
        self.seen.filter(before).map(|earlier| (Promise::WriteOrder, earlier))
    }
}

impl<'a> Writes<'a> {
    pub fn gather(history: &'a History) -> Writes<'a> {
        let mut writes = Writes::default();
        let mut unsaved: BTreeMap<Session, Vec<(Shared, usize)>> = BTreeMap::new();
        for event in &history.events {
            match event.call {
                Call::Write { file, session, cell, mark } => {
                    let split_at =
                        split_point(history, cell, mark).filter(|_| matches!(file, Shared::Ledger(_)));
                    // A write that is refused space takes nothing. If only its second piece is, it is short.
                    if event.found_no_room() && split_at.is_none() {
                        continue;
                    }
                    let list = writes.by_file.entry(file).or_default();
                    writes.places.insert((file, mark), list.len());
                    unsaved.entry(session).or_default().push((file, list.len()));
                    list.push(Write { event, session, cell, mark, split_at, saved: None, seen: None });
                }
                Call::Save { session, .. } if event.is_done() => {
                    for (file, index) in unsaved.remove(&session).unwrap_or_default() {
                        writes.by_file.entry(file).or_default()[index].saved = Some(event);
                    }
                }
                _ => {}
            }
        }
        // On a full cluster there may be no room for them.
        if !history.ran_out_of_space() {
            let stops = history.events.iter().filter(|event| event.call == Call::Stop && event.is_done());
            stops.for_each(|stop| writes.note_stop(stop, history));
        }
        history.events.iter().for_each(|event| writes.note_sightings(event));
        writes.by_file.values_mut().for_each(|list| spread_sightings(list));
        writes
    }

    /// Stores to a mapping are the kernel's, and not the node's to save.
    fn note_stop(&mut self, stop: &'a Event, history: &History) {
        let crashes =
            history.outages.iter().filter(|it| it.node == stop.node && it.kind == OutageKind::Crash);
        let started = crashes.map(|crash| crash.until).filter(|&until| until < stop.began).max();
        let buffered = self.by_file.iter_mut().filter(|(file, _)| **file != Shared::Canvas);
        for write in buffered.flat_map(|(_, writes)| writes) {
            let Event { node, began, ended, .. } = *write.event;
            if node == stop.node && write.event.is_done() && started < Some(began) && ended < stop.began {
                write.saved.get_or_insert(stop);
            }
        }
    }

    fn note_sightings(&mut self, read: &'a Event) {
        let Call::Read { file, cell: mut end, .. } = read.call else { return };
        let runs = match &read.reply {
            Some(Reply::Runs(runs)) => runs.clone(),
            Some(Reply::Records(marks)) => marks.iter().map(|&mark| Run { mark, cells: 0 }).collect(),
            _ => return,
        };
        for run in runs {
            end += run.cells;
            let Some(&index) = self.places.get(&(file, run.mark)) else { continue };
            let write = &mut self.by_file.entry(file).or_default()[index];
            if write.event.node != read.node && write.split_at.is_none_or(|byte| byte < end * CELL_BYTES) {
                write.seen = first_ended(write.seen, Some(read));
            }
        }
    }

    pub fn of(&self, file: Shared) -> &[Write<'a>] {
        self.by_file.get(&file).map_or(&[], Vec::as_slice)
    }

    /// Those of a file's writes that began before `read` ended.
    pub fn begun(&self, file: Shared, read: &Event) -> &[Write<'a>] {
        let all = self.of(file);
        &all[..all.partition_point(|write| write.event.began <= read.ended)]
    }

    pub fn index(&self, file: Shared, mark: Mark) -> Option<usize> {
        self.places.get(&(file, mark)).copied()
    }
}

fn first_ended<'a>(a: Option<&'a Event>, b: Option<&'a Event>) -> Option<&'a Event> {
    a.into_iter().chain(b).min_by_key(|event| event.ended)
}

fn spread_sightings(writes: &mut [Write<'_>]) {
    let mut later = BTreeMap::new();
    for write in writes.iter_mut().rev() {
        let seen = later.entry(write.session).or_default();
        write.seen = first_ended(write.seen, *seen);
        *seen = write.seen;
    }
}
