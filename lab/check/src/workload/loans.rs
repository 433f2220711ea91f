//! Files that are found in a listing and opened, but not read until long after. By then others may have
//! deleted them, and this node may have been away. Nothing of them is in its cache to hide a loss.

use super::{Worker, keepsakes, scenes};
use crate::content::Mark;
use crate::{Access, Call, Fault, Line, Mount, Nanos, Reply};

const LOANS_MAX: usize = 6;

pub(super) struct Loan<F> {
    file: F,
    /// What a keepsake's name says that it holds.
    mark: Option<Mark>,
    opened: [Nanos; 2],
}

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    pub(super) async fn use_loans(&self, loans: &mut Vec<Loan<M::File>>) -> Result<(), Fault> {
        if loans.len() < LOANS_MAX {
            loans.extend(self.borrow_a_file().await?);
            return Ok(());
        }
        let Loan { file, mark, opened: [began, ended] } =
            loans.swap_remove(self.below(LOANS_MAX as u64) as usize);
        let pending = self.begin(Call::Step("read an open scene".into()));
        let contents = self.read_file(&file).await;
        let Some(mark) = mark else { return self.end(pending, self.mount.now(), contents).map(drop) };
        // A keepsake may have been half made. Its own rule knows, and judges it as of the `open`.
        self.end(pending, self.mount.now(), contents.clone().map(|_| Reply::Done))?;
        self.end(self.begin_at(began, Call::Fetch { mark }), ended, contents).map(drop)
    }

    async fn borrow_a_file(&self) -> Result<Option<Loan<M::File>>, Fault> {
        let (path, mark) = if self.one_in(2) {
            let kept = self.inventory().await?;
            let Some(&mark) = kept.get(self.below(kept.len() as u64) as usize) else { return Ok(None) };
            (keepsakes::path(mark), Some(mark))
        } else {
            let at = self.any_place();
            self.list_scenes(scenes::dir(at)).await?;
            (scenes::path(at), None)
        };
        // Long enough, now and then, for its manager to ask whether it is open.
        for _ in 0..if self.one_in(4) { 8 } else { 0 } {
            self.linger().await;
        }
        let open = async {
            match self.mount.open(&path, Access::Read).await {
                Err(Fault::NotFound) => Ok(None),
                file => file.map(Some),
            }
        };
        let began = self.mount.now();
        let file = self.must("open to read", open).await?;
        Ok(file.map(|file| Loan { file, mark, opened: [began, self.mount.now()] }))
    }
}
