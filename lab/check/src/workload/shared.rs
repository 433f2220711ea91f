//! Ledgers, which nodes overwrite side by side, and logs, to which they all append. Both are read
//! through descriptors that stay open.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::{READ_BYTES, Worker};
use crate::content::{self, CELL_BYTES, Mark};
use crate::history::Shared;
use crate::{Access, Call, Fault, Line, Mount, Reply};

/// The cells that each node owns in each ledger: so few that several nodes share a block, and more.
pub(super) const LANE_CELLS: [u64; 3] = [50, 700, 4000];
const LOGS: u8 = 2;
const RECORD_BYTES_MAX: u64 = 512 << 10;

fn files() -> impl Iterator<Item = Shared> {
    (0..LANE_CELLS.len() as u8).map(Shared::Ledger).chain((0..LOGS).map(Shared::Log))
}

pub(super) fn path(file: Shared) -> String {
    match file {
        Shared::Ledger(number) => format!("{}/ledger{number}", super::scenes::DIRS[usize::from(number)]),
        Shared::Log(number) => format!("log{number}"),
        Shared::Canvas => "a/canvas".into(),
        Shared::Sheet(number) => format!("b/sheet{number}"),
    }
}

pub(super) fn paths() -> impl Iterator<Item = String> {
    files().map(path)
}

/// Open files, each with how many cells of it have been read if it is a log.
pub(super) struct Readers<F>(BTreeMap<Shared, (F, u64)>);

impl<F> Default for Readers<F> {
    fn default() -> Self {
        Readers(BTreeMap::new())
    }
}

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    pub(super) async fn write_ledger(&self) -> Result<(), Fault> {
        let ledger = self.below(LANE_CELLS.len() as u64) as u8;
        let lane = LANE_CELLS[usize::from(ledger)];
        let place = || {
            let mark = self.fresh_mark(lane * CELL_BYTES);
            (lane * self.node as u64 + self.below(lane - mark.cells() + 1), mark)
        };
        let access = if self.one_in(6) { Access::WriteThrough } else { Access::Write };
        self.write_session(Shared::Ledger(ledger), access, place).await
    }

    pub(super) async fn append(&self) -> Result<(), Fault> {
        let rare = if self.one_in(16) { 1 } else { 64 };
        let bytes_max = self.plan.file_bytes_max.min(RECORD_BYTES_MAX) / rare;
        let file = Shared::Log(self.below(LOGS.into()) as u8);
        self.write_session(file, Access::Append, || (0, self.fresh_mark(bytes_max))).await
    }

    async fn write_session(
        &self,
        file: Shared,
        access: Access,
        place: impl Fn() -> (u64, Mark),
    ) -> Result<(), Fault> {
        let open = self.must("open to write", self.mount.open(&path(file), access)).await?;
        let session = self.below(u64::MAX);
        for _ in 0..=self.below(5) {
            let (cell, mark) = place();
            let write = self.mount.write(&open, cell * CELL_BYTES, mark.fill(cell));
            let call = Call::Write { file, session, cell, mark };
            if access == Access::WriteThrough {
                // If it fails, nobody can tell whether the bytes were taken first.
                let (pending, saved) = (self.begin(call), write.await);
                self.end(pending, self.mount.now(), Ok(Reply::Done))?;
                self.record(Call::Save { session, close: false }, async { saved }).await?;
            } else {
                self.record(call, write).await?;
            }
            match self.below(6) {
                0 | 1 => {
                    drop(self.record(Call::Save { session, close: false }, self.mount.fsync(&open)).await?)
                }
                2 => self.linger().await,
                3 if access == Access::Write => self.read_cells(file, &open, cell, mark.cells() + 99).await?,
                _ => {}
            }
        }
        self.record(Call::Save { session, close: true }, self.mount.close(open)).await.map(drop)
    }

    pub(super) async fn reader<'a>(
        &self,
        file: Shared,
        readers: &'a mut Readers<M::File>,
    ) -> Result<&'a mut (M::File, u64), Fault> {
        Ok(match readers.0.entry(file) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(place) => place
                .insert((self.must("open to read", self.mount.open(&path(file), Access::Read)).await?, 0)),
        })
    }

    pub(super) async fn read_cells(
        &self,
        file: Shared,
        open: &M::File,
        cell: u64,
        cells: u64,
    ) -> Result<(), Fault> {
        let read = async {
            let bytes = self.mount.read(open, cell * CELL_BYTES, (cells * CELL_BYTES) as usize).await?;
            Ok(content::runs(&bytes, cell).map_or_else(Reply::Garbage, Reply::Runs))
        };
        self.record(Call::Read { file, cell, cells }, read).await.map(drop)
    }

    pub(super) async fn read_ledger(&self, readers: &mut Readers<M::File>) -> Result<(), Fault> {
        let ledger = self.below(LANE_CELLS.len() as u64) as u8;
        let (file, lane) = (Shared::Ledger(ledger), LANE_CELLS[usize::from(ledger)]);
        let (open, _) = self.reader(file, readers).await?;
        let all = lane * self.plan.nodes as u64;
        match self.below(8) {
            0 => self.record(Call::Size { file }, self.mount.size(open)).await.map(drop),
            1..4 if all * CELL_BYTES <= READ_BYTES as u64 / 4 => self.read_cells(file, open, 0, all).await,
            _ => self.read_cells(file, open, self.below(all), 1 + self.below(2 * lane)).await,
        }
    }

    /// Returns the cell at which the log ended.
    async fn read_records(&self, file: Shared, open: &M::File, cell: u64) -> Result<u64, Fault> {
        let read = async {
            let bytes = self.read_to_end(open, cell * CELL_BYTES).await?;
            Ok(content::records(&bytes).map_or_else(Reply::Garbage, Reply::Records))
        };
        Ok(match self.record(Call::Read { file, cell, cells: u64::MAX }, read).await? {
            Reply::Records(marks) => cell + marks.iter().map(|mark| mark.cells()).sum::<u64>(),
            _ => cell,
        })
    }

    pub(super) async fn read_log(&self, readers: &mut Readers<M::File>) -> Result<(), Fault> {
        let file = Shared::Log(self.below(LOGS.into()) as u8);
        let (open, read) = self.reader(file, readers).await?;
        match self.below(4) {
            0 => drop(self.record(Call::Size { file }, self.mount.size(open)).await?),
            1 => drop(self.record(Call::Size { file }, self.mount.stat(&path(file))).await?),
            _ => *read = self.read_records(file, open, *read).await?,
        }
        Ok(())
    }

    pub(super) async fn audit_shared(&self) -> Result<(), Fault> {
        for file in files() {
            let open = self.mount.open(&path(file), Access::Read).await?;
            self.record(Call::Size { file }, self.mount.size(&open)).await?;
            let Shared::Ledger(ledger) = file else {
                self.read_records(file, &open, 0).await?;
                continue;
            };
            let lane = LANE_CELLS[usize::from(ledger)];
            for node in 0..self.plan.nodes as u64 {
                self.read_cells(file, &open, node * lane, lane).await?;
            }
        }
        Ok(())
    }
}
