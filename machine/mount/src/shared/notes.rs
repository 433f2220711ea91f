//! Where [`Note`]s are kept. Only the node writes them.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicUsize};

use larkfs_base::codec;
use larkfs_vfs::{Note, NoteId};

#[repr(C)]
pub(crate) struct NoteTable {
    /// No later cell has ever been written.
    used: AtomicUsize,
    cells: [Cell; NoteTable::NOTES_MAX],
}

#[repr(C)]
struct Cell {
    /// Zero if the cell is empty. It is written last.
    len: AtomicU8,
    bytes: [AtomicU8; Note::ENCODED_BYTES_MAX],
}

impl NoteTable {
    pub const NOTES_MAX: usize = 1 << 21;

    /// A cell that has never been used.
    pub fn add_cell(&self) -> Option<NoteId> {
        self.used
            .fetch_update(SeqCst, SeqCst, |used| (used < Self::NOTES_MAX).then_some(used + 1))
            .ok()
            .map(NoteId)
    }

    pub fn cell_count(&self) -> usize {
        self.used.load(SeqCst)
    }

    pub fn write(&self, NoteId(index): NoteId, note: &Note) {
        let (cell, bytes) = (&self.cells[index], codec::encode(note));
        cell.bytes[..bytes.len()].iter().zip(&bytes).for_each(|(place, &byte)| place.store(byte, Relaxed));
        cell.len.store(bytes.len() as u8, SeqCst);
    }

    pub fn erase(&self, NoteId(index): NoteId) {
        self.cells[index].len.store(0, SeqCst)
    }

    /// Has every note that is there throughout. A cell that is used again meanwhile may read as anything.
    pub fn cells(&self) -> impl Iterator<Item = (NoteId, Option<Note>)> {
        self.cells[..self.cell_count()].iter().enumerate().map(|(index, cell)| {
            let bytes = cell.bytes.iter().take(cell.len.load(SeqCst).into()).map(|byte| byte.load(Relaxed));
            (NoteId(index), codec::decode(&Vec::from_iter(bytes)).ok())
        })
    }
}
