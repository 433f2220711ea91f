//! Clients that look at one thing over and over, through the kernel's caches.
//!
//! On a paused node an ordinary worker soon makes a call that waits, and so never finds out what
//! the kernel would have told it. A watcher waits only once the kernel has let go of its copy.

use super::shared::{self, LANE_CELLS};
use super::{REATTACH_PAUSE, Worker, labels, scenes};
use crate::content::{self, CELL_BYTES};
use crate::history::Shared;
use crate::mapping::{MappedPage, PAGE_BYTES};
use crate::{Access, Call, Fault, Label, Line, Mount, PosixMount, Reply};

const LOOKS: usize = 20;

#[derive(Debug, Clone, Copy)]
pub(crate) enum Sight {
    Page,
    Time,
    Name,
}

impl Sight {
    pub const ALL: [Sight; 3] = [Sight::Page, Sight::Time, Sight::Name];
}

impl<N: Fn(Line)> Worker<PosixMount, N> {
    pub(crate) async fn watch(&self, sight: Sight, is_over: impl Fn() -> bool) {
        while !is_over() {
            if self.mount.attach().await.is_ok() {
                while !is_over() && self.watch_one(sight).await.is_ok() {}
            }
            self.mount.sleep(REATTACH_PAUSE).await;
        }
    }

    async fn watch_one(&self, sight: Sight) -> Result<(), Fault> {
        self.linger().await;
        match sight {
            Sight::Page => self.watch_page().await,
            Sight::Time => {
                let file = self.must("open for labels", self.mount.open(labels::PATH, Access::Read)).await?;
                self.keep_looking(async || self.read_label(&file, Label::Time).await).await
            }
            Sight::Name => {
                let at = self.any_place();
                let path = scenes::path(at);
                let look = async || self.record(Call::Exists { at }, self.mount.stat(&path)).await.map(drop);
                self.keep_looking(look).await
            }
        }
    }

    async fn watch_page(&self) -> Result<(), Fault> {
        let file = Shared::Ledger(self.below(LANE_CELLS.len() as u64) as u8);
        let open = self.must("open to map", self.mount.open(&shared::path(file), Access::Read)).await?;
        let pages = self.must("measure to map", self.mount.size(&open)).await? / PAGE_BYTES;
        if pages == 0 {
            return Ok(());
        }
        let offset = self.below(pages) * PAGE_BYTES;
        let page = self.must("map", async { MappedPage::new(&open, offset) }).await?;
        let cell = offset.div_ceil(CELL_BYTES);
        let cells = (offset + PAGE_BYTES) / CELL_BYTES - cell;
        let read = async || {
            let bytes =
                &page.read()?[(cell * CELL_BYTES - offset) as usize..][..(cells * CELL_BYTES) as usize];
            Ok(content::runs(bytes, cell).map_or_else(Reply::Garbage, Reply::Runs))
        };
        self.keep_looking(async || self.record(Call::Touch { file, cell, cells }, read()).await.map(drop))
            .await
    }

    async fn keep_looking(&self, look: impl AsyncFn() -> Result<(), Fault>) -> Result<(), Fault> {
        for _ in 0..LOOKS {
            look().await?;
            self.linger().await;
        }
        Ok(())
    }
}
