//! Clients that look at one thing over and over, through the kernel's caches.
//!
//! On a paused node an ordinary worker soon makes a call that waits, and so never finds out what
//! the kernel would have told it. A watcher waits only once the kernel has let go of its copy.

use std::fs::File;
use std::time::Duration;

use rustix::fs::{MemfdFlags, SeekFrom, copy_file_range, memfd_create, seek, sendfile};
use rustix::mm::ProtFlags;

use super::shared::{self, LANE_CELLS};
use super::stencils::{self, Stencil};
use super::{Plan, READ_BYTES, REATTACH_PAUSE, Worker, labels, scenes};
use crate::content::{self, CELL_BYTES};
use crate::doors::{Door, Latch};
use crate::history::{Gaze, Shared};
use crate::mapping::{MappedPage, PAGE_BYTES};
use crate::noise::{BEGIN_TO, MAKE_NOISE, Noise, Racket};
use crate::{Access, Call, Fault, Label, Line, Mount, PosixMount, Reply};

/// A long watch outlasts a lease, and a short one meets more changes in the making.
const WATCH_TIMES: [Duration; 4] = [SHORT, SHORT, SHORT, Duration::from_secs(12)];
const SHORT: Duration = Duration::from_millis(300);
const LOOK_GAP_MEAN: Duration = Duration::from_millis(20);
const STARE_GAP_MAX: Duration = Duration::from_millis(6);
const NOISY_ODDS: u64 = 2;
const MEDDLING_PAUSE: Duration = Duration::from_millis(150);

#[derive(Debug, Clone, Copy)]
pub(crate) enum Sight {
    Page,
    Time,
    Name,
    Door,
    Stencil,
    Link,
    /// A door, or the end of a log, while another thread here uses the same file.
    Noisy,
}

impl Sight {
    pub const ALL: [Sight; 7] =
        [Sight::Page, Sight::Time, Sight::Name, Sight::Door, Sight::Stencil, Sight::Link, Sight::Noisy];
}

impl<N: Fn(Line)> Worker<PosixMount, N> {
    /// Makes the changes that only a kernel can: stores to a mapping, and permissions that it enforces.
    pub(crate) async fn meddle(&self, is_over: impl Fn() -> bool) {
        while !is_over() {
            self.mount.sleep(MEDDLING_PAUSE).await;
            if self.mount.attach().await.is_ok() && self.paint().await.is_ok() {
                drop(self.turn_a_key(self.any_door(false)).await);
            }
        }
    }

    pub(crate) async fn watch(&self, sight: Sight, is_over: impl Fn() -> bool) {
        while !is_over() {
            // Each time, because a watch of a page can outlast its mount without ever failing.
            if self.mount.attach().await.is_err() || self.watch_one(sight, &is_over).await.is_err() {
                self.mount.sleep(REATTACH_PAUSE).await;
            }
        }
    }

    async fn watch_one(&self, sight: Sight, is_over: impl Fn() -> bool) -> Result<(), Fault> {
        self.blink().await;
        let end =
            self.mount.now() + WATCH_TIMES[self.below(WATCH_TIMES.len() as u64) as usize].as_nanos() as u64;
        let is_over = || is_over() || self.mount.now() > end;
        match sight {
            Sight::Page => self.watch_page(is_over).await,
            Sight::Time => {
                let file = self.must("open for labels", self.mount.open(labels::PATH, Access::Read)).await?;
                self.keep_looking(is_over, async || self.read_label(&file, Label::Time).await).await
            }
            Sight::Name => {
                let at = self.any_place();
                let path = scenes::path(at);
                let look = async || self.record(Call::Exists { at }, self.mount.stat(&path)).await.map(drop);
                self.keep_looking(is_over, look).await
            }
            Sight::Door => {
                let door = self.any_door(false);
                self.keep_looking(is_over, async || self.knock(door).await).await
            }
            Sight::Stencil if self.plan.mix[Plan::STENCILS] > 0 => {
                let Some(stencil) = self.open_any_stencil().await? else { return Ok(()) };
                let by_copy = self.one_in(4);
                self.keep_looking(is_over, async || self.pass_on(&stencil, by_copy).await).await
            }
            Sight::Link if self.plan.mix[Plan::LINKS] > 0 => {
                let at = self.any_link();
                self.keep_looking(is_over, async || self.look_at_link(at).await).await
            }
            Sight::Noisy if self.one_in(NOISY_ODDS) => self.watch_in_noise(is_over).await,
            Sight::Stencil | Sight::Link | Sight::Noisy => {
                self.mount.sleep(SHORT).await;
                Ok(())
            }
        }
    }

    async fn watch_page(&self, is_over: impl Fn() -> bool) -> Result<(), Fault> {
        let ledger = Shared::Ledger(self.below(LANE_CELLS.len() as u64) as u8);
        let file = if self.one_in(4) { Shared::Canvas } else { ledger };
        let mapped_at = self.mount.now();
        let open = self.must("open to map", self.mount.open(&shared::path(file), Access::Read)).await?;
        let pages = self.must("measure to map", self.mount.size(&open)).await? / PAGE_BYTES;
        if pages == 0 {
            return Ok(());
        }
        let offset = self.below(pages) * PAGE_BYTES;
        let page = self.must("map", async { MappedPage::new(&open, offset, ProtFlags::READ) }).await?;
        let cell = offset.div_ceil(CELL_BYTES);
        let cells = (offset + PAGE_BYTES) / CELL_BYTES - cell;
        let read = async || {
            let bytes =
                &page.read()?[(cell * CELL_BYTES - offset) as usize..][..(cells * CELL_BYTES) as usize];
            Ok(content::runs(bytes, cell).map_or_else(Reply::Garbage, Reply::Runs))
        };
        self.keep_looking(is_over, async || {
            self.record(Call::Touch { file, cell, cells, mapped_at }, read()).await.map(drop)
        })
        .await
    }

    async fn watch_in_noise(&self, is_over: impl Fn() -> bool) -> Result<(), Fault> {
        // For a second, all nodes choose the same door, and so change it under one another.
        let second = self.mount.now() / 1_000_000_000;
        let door = Door { latch: Latch::ALL[second as usize % Latch::ALL.len()], is_noisy: true };
        let is_over = || is_over() || self.mount.now() / 1_000_000_000 > second;
        let top = self.must("find the top", async { self.mount.within(|top| rustix::io::dup(top)) }).await?;
        let (racket, watched);
        let mut step = MAKE_NOISE.to_owned();
        if Door::can_knock() && !self.one_in(4) {
            let noise = Noise::ALL[self.below(Noise::ALL.len() as u64) as usize];
            step = noise.step(&door.path());
            self.must(&format!("{BEGIN_TO}{step}"), async { Ok(()) }).await?;
            racket = Racket::start(noise, top, door.path(), door.guard());
            let look =
                async || if self.one_in(2) { self.turn_a_key(door).await } else { self.knock(door).await };
            watched = self.keep_staring(is_over, look).await;
        } else {
            let file = Shared::Log(0);
            let path = shared::path(file);
            let open = self.must("open to read", self.mount.open(&path, Access::Read)).await?;
            racket = Racket::start(
                [Noise::Stat, Noise::Open, Noise::List][self.below(3) as usize],
                top,
                path.clone(),
                path,
            );
            let end = async || Ok(seek(&open, SeekFrom::End(0))?);
            watched = self
                .keep_staring(is_over, async || self.record(Call::Size { file }, end()).await.map(drop))
                .await;
        }
        self.must(&step, async { racket.hush() }).await.and(watched)
    }

    async fn keep_staring(
        &self,
        is_over: impl Fn() -> bool,
        look: impl AsyncFn() -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        while !is_over() {
            look().await?;
            self.mount.sleep(Duration::from_nanos(self.below(STARE_GAP_MAX.as_nanos() as u64))).await;
        }
        Ok(())
    }

    /// Has the kernel copy all of a stencil to another file, and reads that.
    async fn pass_on(&self, stencil: &Stencil<File>, by_copy: bool) -> Result<(), Fault> {
        let copy = if by_copy {
            self.scratch_file().await?
        } else {
            memfd_create("copy", MemfdFlags::CLOEXEC)?.into()
        };
        let pass = async {
            let mut at = 0;
            let mut step = || match by_copy {
                true => copy_file_range(&stencil.file, Some(&mut at), &copy, None, READ_BYTES),
                false => sendfile(&copy, &stencil.file, Some(&mut at), READ_BYTES),
            };
            while step()? > 0 {}
            Ok(stencils::shape(&self.mount.read(&copy, 0, READ_BYTES).await?))
        };
        let gaze = Gaze::Pages { opened_at: stencil.opened_at, by_copy };
        self.record(Call::Look { id: stencil.id, gaze }, pass).await?;
        if by_copy {
            // A copy is a save, and must not crowd out the other load.
            self.mount.sleep(MEDDLING_PAUSE).await;
        }
        Ok(())
    }

    /// On the mount, with no name.
    async fn scratch_file(&self) -> Result<File, Fault> {
        let path = format!("copy{:x}", self.below(u64::MAX));
        let file = self.must("write a scratch file", self.mount.open(&path, Access::Create)).await?;
        self.must("remove a scratch file", self.mount.unlink(&path)).await.map(|()| file)
    }

    async fn keep_looking(
        &self,
        is_over: impl Fn() -> bool,
        look: impl AsyncFn() -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        while !is_over() {
            look().await?;
            self.blink().await;
        }
        Ok(())
    }

    async fn blink(&self) {
        self.mount.sleep(Duration::from_nanos(self.below(2 * LOOK_GAP_MEAN.as_nanos() as u64))).await;
    }
}
