//! Files that are saved by overwriting them, while all nodes keep them open.

use super::shared::{self, Readers};
use super::{READ_BYTES, Worker};
use crate::content::CELL_BYTES;
use crate::history::Shared;
use crate::{Access, Call, Fault, Line, Mount};

const SHEETS: u8 = 4;
/// One read takes all of a sheet.
const CELLS_MAX: u64 = READ_BYTES as u64 / CELL_BYTES;

pub(super) fn paths() -> impl Iterator<Item = String> {
    (0..SHEETS).map(Shared::Sheet).map(shared::path)
}

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    pub(super) async fn use_sheet(&self, rank: usize, readers: &mut Readers<M::File>) -> Result<(), Fault> {
        if rank == 0 && self.node < SHEETS.into() && self.one_in(2) {
            return self.rewrite(self.node as u8).await;
        }
        let file = Shared::Sheet(self.below(SHEETS.into()) as u8);
        let (open, _) = self.reader(file, readers).await?;
        self.read_cells(file, open, 0, CELLS_MAX).await
    }

    /// Truncates first, or last.
    async fn rewrite(&self, sheet: u8) -> Result<(), Fault> {
        let mark = self.fresh_mark(self.plan.file_bytes_max.min(READ_BYTES as u64));
        let access = if self.one_in(3) { Access::Write } else { Access::Truncate };
        let rewrite = async {
            let file = self.mount.open(&shared::path(Shared::Sheet(sheet)), access).await?;
            self.mount.write(&file, 0, mark.fill(0)).await?;
            if access == Access::Write {
                self.mount.truncate(&file, mark.bytes()).await?;
            }
            self.mount.close(file).await
        };
        self.record(Call::Rewrite { sheet, mark }, rewrite).await.map(drop)
    }

    pub(super) async fn audit_sheets(&self) -> Result<(), Fault> {
        for file in (0..SHEETS).map(Shared::Sheet) {
            let open = self.mount.open(&shared::path(file), Access::Read).await?;
            self.read_cells(file, &open, 0, CELLS_MAX).await?;
        }
        Ok(())
    }
}
