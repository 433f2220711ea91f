//! One file that all nodes store to through shared mappings, each to its own pages. So a node's pages
//! are often dirty when another's save takes them away.

use rustix::mm::ProtFlags;

use super::{Worker, shared};
use crate::content::{CELL_BYTES, Mark};
use crate::history::Shared;
use crate::mapping::{MappedPage, PAGE_BYTES};
use crate::{Access, Call, Fault, Line, Mount, PosixMount, Reply};

pub(crate) const OPEN_TO_MAP: &str = "open to map";
const FILE: Shared = Shared::Canvas;
/// Exactly three pages.
const LANE_CELLS: u64 = 512;
/// Cells this far apart each lie within a cache line, so nobody sees half of a store.
const SPOT_GAP_CELLS: usize = 40;

fn spots(node: u64) -> impl Iterator<Item = u64> {
    (node * LANE_CELLS..(node + 1) * LANE_CELLS).step_by(SPOT_GAP_CELLS)
}

fn page_of(cell: u64) -> u64 {
    cell * CELL_BYTES / PAGE_BYTES
}

impl<N: Fn(Line)> Worker<PosixMount, N> {
    pub(crate) async fn prepare_canvas(&self) -> Result<(), Fault> {
        let file = self.mount.open(&shared::path(FILE), Access::Create).await?;
        self.mount.truncate(&file, self.plan.nodes as u64 * LANE_CELLS * CELL_BYTES).await
    }

    fn any_spot(&self, node: u64) -> u64 {
        let spots: Vec<u64> = spots(node).collect();
        spots[self.below(spots.len() as u64) as usize]
    }

    pub(super) async fn paint(&self) -> Result<(), Fault> {
        let open = self.must(OPEN_TO_MAP, self.mount.open(&shared::path(FILE), Access::Write)).await?;
        for _ in 0..3 {
            self.read_cells(FILE, &open, self.any_spot(self.below(self.plan.nodes as u64)), 1).await?;
        }
        let number = page_of(self.any_spot(self.node as u64));
        let map = async { MappedPage::new(&open, number * PAGE_BYTES, ProtFlags::READ | ProtFlags::WRITE) };
        let page = self.must("map", map).await?;
        // Stores are saved in no order, so each is a session by itself.
        let mut sessions = Vec::new();
        for cell in spots(self.node as u64).filter(|&cell| page_of(cell) == number && self.one_in(2)) {
            let (session, mark) = (self.below(u64::MAX), Mark::fresh(&mut self.random.borrow_mut(), 1));
            let store = async { page.store((cell * CELL_BYTES % PAGE_BYTES) as usize, &mark.fill(cell)) };
            self.record(Call::Write { file: FILE, session, cell, mark }, store).await?;
            sessions.push(session);
            match self.below(4) {
                0 => self.read_cells(FILE, &open, cell, 1).await?,
                _ => self.linger().await,
            }
        }
        let road = self.below(3);
        let saves: Vec<_> = sessions
            .into_iter()
            .map(|session| self.begin(Call::Save { session, close: road == 0 }))
            .collect();
        let saved = match road {
            0 => {
                drop(page);
                self.mount.close(open).await
            }
            1 => page.sync(),
            _ => self.mount.fsync(&open).await,
        };
        let now = self.mount.now();
        saves.into_iter().for_each(|save| drop(self.end(save, now, saved.clone().map(|()| Reply::Done))));
        saved
    }

    pub(crate) async fn audit_canvas(&self) -> Result<(), Fault> {
        let open = self.must("open to read", self.mount.open(&shared::path(FILE), Access::Read)).await?;
        for node in 0..self.plan.nodes as u64 {
            self.read_cells(FILE, &open, node * LANE_CELLS, LANE_CELLS).await?;
        }
        Ok(())
    }
}
