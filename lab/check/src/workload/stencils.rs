//! Sparse files. Each has one writer, who fills, punches, shortens and stretches it while others look on.
//! After a failure it is never changed again, so it only ever holds some prefix of its edits.

use super::{READ_BYTES, Worker};
use crate::content::{self, CELL_BYTES, Mark};
use crate::history::{Edit, Gaze};
use crate::{Access, Call, Fault, Line, Mount, Nanos, Reply};

pub(super) const DIR: &str = "stencils";
/// One read takes all of a stencil, and shows that it ends.
const CELLS_MAX: u64 = READ_BYTES as u64 / CELL_BYTES - 1;
/// Small enough for an inode, and not.
const SPANS: [u64; 3] = [160, 3000, CELLS_MAX];
/// More pieces than a manager would cut in one step.
const SPECKS: u64 = 700;
const EDITS_MEAN: u64 = 16;
const LOOKS_MEAN: u64 = 8;
const SPARE_STENCILS: usize = 2;

pub(super) struct Stencil<F> {
    pub id: u64,
    pub file: F,
    pub opened_at: Nanos,
}

/// The one that a worker is editing, and the one that it is looking at.
pub(super) struct Stencils<F> {
    edited: Option<Stencil<F>>,
    watched: Option<Stencil<F>>,
}

impl<F> Default for Stencils<F> {
    fn default() -> Self {
        Stencils { edited: None, watched: None }
    }
}

fn path(id: u64) -> String {
    format!("{DIR}/{id:x}")
}

pub(super) fn shape(bytes: &[u8]) -> Reply {
    Reply::Shape { size: bytes.len() as u64, digest: content::digest(bytes, 0) }
}

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    pub(super) async fn use_stencils(&self, open: &mut Stencils<M::File>) -> Result<(), Fault> {
        if self.one_in(2) {
            return self.work_on_a_stencil(&mut open.edited).await;
        }
        if open.watched.is_none() || self.one_in(LOOKS_MEAN) {
            open.watched = self.open_any_stencil().await?;
        }
        match &open.watched {
            Some(stencil) => self.glance(stencil).await,
            None => Ok(()),
        }
    }

    async fn list_stencils(&self) -> Result<Vec<u64>, Fault> {
        let names = self.must("list", self.mount.list(DIR)).await?;
        Ok(names.iter().filter_map(|name| u64::from_str_radix(name, 16).ok()).collect())
    }

    /// `None` if somebody has removed it.
    async fn open_stencil(&self, id: u64) -> Result<Option<Stencil<M::File>>, Fault> {
        let (pending, opened_at) = (self.begin(Call::OpenStencil { id }), self.mount.now());
        let file = self.mount.open(&path(id), Access::Read).await;
        self.end(pending, self.mount.now(), file.as_ref().map(|_| Reply::Done).map_err(Clone::clone))?;
        Ok(file.ok().map(|file| Stencil { id, file, opened_at }))
    }

    pub(super) async fn open_any_stencil(&self) -> Result<Option<Stencil<M::File>>, Fault> {
        let ids = self.list_stencils().await?;
        match ids.get(self.below(ids.len() as u64) as usize) {
            Some(&id) => self.open_stencil(id).await,
            None => Ok(None),
        }
    }

    async fn begin_stencil(&self) -> Result<Stencil<M::File>, Fault> {
        let ids = self.list_stencils().await?;
        for _ in self.plan.nodes * self.plan.workers_per_node + SPARE_STENCILS..ids.len() {
            let id = ids[self.below(ids.len() as u64) as usize];
            self.record(Call::RemoveStencil { id }, self.mount.unlink(&path(id))).await?;
        }
        let (id, opened_at) = (self.below(u64::MAX), self.mount.now());
        let file = self.must("write a new stencil", self.mount.open(&path(id), Access::Create)).await?;
        Ok(Stencil { id, file, opened_at })
    }

    async fn work_on_a_stencil(&self, edited: &mut Option<Stencil<M::File>>) -> Result<(), Fault> {
        let stencil = match edited.take() {
            Some(stencil) => stencil,
            None => self.begin_stencil().await?,
        };
        let id = stencil.id;
        for _ in 0..=self.below(3) {
            let edit = self.any_edit(SPANS[(id % SPANS.len() as u64) as usize]);
            self.record(Call::Edit { id, edit }, self.edit(&stencil.file, edit)).await?;
            if self.one_in(4) {
                self.glance(&stencil).await?;
            }
        }
        if self.one_in(EDITS_MEAN / 2) {
            self.record(Call::Edit { id, edit: Edit::Save }, self.mount.close(stencil.file)).await?;
        } else {
            *edited = Some(stencil);
        }
        Ok(())
    }

    fn any_edit(&self, span: u64) -> Edit {
        let cell = self.below(span);
        let cells = 1 + self.below((span - cell) >> self.below(4));
        let fresh = |cells| Mark::fresh(&mut self.random.borrow_mut(), cells);
        let written = cells.min(self.plan.file_bytes_max / CELL_BYTES);
        match self.below(16) {
            0 if span > 2 * SPECKS && self.one_in(2) => {
                Edit::Speckle { cell: self.below(span - 2 * SPECKS), count: SPECKS, mark: fresh(1) }
            }
            0..7 => Edit::Write { cell, mark: fresh(written) },
            7..10 => Edit::Punch { cell, cells, grow: self.one_in(4) },
            10..12 => Edit::Resize { cells: cell },
            12 => Edit::Reserve { cells: cell + 1 },
            _ => Edit::Save,
        }
    }

    async fn edit(&self, file: &M::File, edit: Edit) -> Result<(), Fault> {
        let (mount, bytes) = (&self.mount, |cells| cells * CELL_BYTES);
        match edit {
            Edit::Write { cell, mark } => mount.write(file, bytes(cell), mark.fill(cell)).await,
            Edit::Speckle { cell, count, mark } => {
                for cell in Edit::specks(cell, count) {
                    mount.write(file, bytes(cell), mark.fill(cell)).await?;
                }
                Ok(())
            }
            Edit::Punch { cell, cells, grow } => {
                mount.punch(file, bytes(cell)..bytes(cell + cells), grow).await
            }
            Edit::Resize { cells } => mount.truncate(file, bytes(cells)).await,
            Edit::Reserve { cells } => mount.reserve(file, bytes(cells)).await,
            Edit::Save => mount.fsync(file).await,
        }
    }

    async fn glance(&self, stencil: &Stencil<M::File>) -> Result<(), Fault> {
        let from = self.below(SPANS[(stencil.id % SPANS.len() as u64) as usize]) * CELL_BYTES;
        let gaze = match self.below(6) {
            0 => Gaze::Size,
            1 | 2 => Gaze::Seek { from, for_data: self.one_in(2) },
            _ => Gaze::Read,
        };
        self.look(stencil, gaze).await
    }

    async fn look(&self, Stencil { id, file, .. }: &Stencil<M::File>, gaze: Gaze) -> Result<(), Fault> {
        let look = async {
            Ok(match gaze {
                Gaze::Size => Reply::Size(self.mount.size(file).await?),
                Gaze::Seek { from, for_data } => Reply::Offset(self.mount.seek(file, from, for_data).await?),
                _ => shape(&self.mount.read(file, 0, READ_BYTES).await?),
            })
        };
        self.record(Call::Look { id: *id, gaze }, look).await.map(drop)
    }

    pub(super) async fn audit_stencils(&self) -> Result<(), Fault> {
        for id in self.list_stencils().await? {
            if let Some(stencil) = self.open_stencil(id).await? {
                self.look(&stencil, Gaze::Read).await?;
            }
        }
        Ok(())
    }
}
