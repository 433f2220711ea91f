//! Directories that are moved into one another, which must never make a loop; and one that is
//! removed while others put files in it.

use super::Worker;
use crate::{Access, Call, Fault, Line, Mount, Reply};

pub(super) const DIRS: [&str; 5] = ["tree", "tree/p", "tree/q", "tree/r", "tree/s"];
const NEST: &str = "nest";
/// A walk that races with moves can meet a directory more than once.
const WALK_STEPS_MAX: usize = 16;
const REWALKS_MAX: usize = 4;

/// Losing a race is no failure.
fn raced<T>(outcome: Result<T, Fault>) -> Result<Option<T>, Fault> {
    match outcome {
        Err(Fault::NotFound | Fault::Exists | Fault::Refused(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn last_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    /// The paths of the tree's root and of all that is below it.
    async fn walk(&self) -> Result<Vec<String>, Fault> {
        let mut paths = vec![DIRS[0].to_owned()];
        for step in 0..WALK_STEPS_MAX {
            let Some(dir) = paths.get(step).cloned() else { break };
            let names = raced(self.mount.list(&dir).await)?.unwrap_or_default();
            paths.extend(names.iter().map(|name| format!("{dir}/{name}")));
        }
        Ok(paths)
    }

    async fn move_directory(&self) -> Result<(), Fault> {
        let paths = self.walk().await?;
        let [moved, parent] = [(); 2].map(|()| &paths[self.below(paths.len() as u64) as usize]);
        if moved != DIRS[0] {
            self.linger().await;
            raced(self.mount.rename(moved, &format!("{parent}/{}", last_name(moved)), true).await)?;
        }
        Ok(())
    }

    async fn use_nest(&self) -> Result<Reply, Fault> {
        raced(self.mount.mkdir(NEST).await)?;
        let egg = format!("{NEST}/{:x}", self.below(u64::MAX));
        if raced(self.mount.open(&egg, Access::Create).await)?.is_some() {
            self.linger().await;
            if raced(self.mount.unlink(&egg).await)?.is_none() {
                return Ok(Reply::Absurd(format!("{egg} was made, and vanished with its directory")));
            }
        }
        raced(self.mount.rmdir(NEST).await).map(|_| Reply::Done)
    }

    pub(super) async fn shuffle_directories(&self) -> Result<(), Fault> {
        match self.one_in(2) {
            true => self.must("move a directory", self.move_directory()).await,
            false => {
                self.record(Call::Step("fill and remove a directory".into()), self.use_nest()).await.map(drop)
            }
        }
    }

    pub(super) async fn audit_tree(&self) -> Result<Reply, Fault> {
        // A move that was left in doubt may land in the middle of a walk, so two in a row must agree.
        let mut paths = self.walk().await?;
        for _ in 0..REWALKS_MAX {
            let earlier = std::mem::replace(&mut paths, self.walk().await?);
            if earlier == paths {
                break;
            }
        }
        let is_once = |dir: &&str| paths.iter().filter(|path| last_name(path) == last_name(dir)).count() == 1;
        Ok(match DIRS.iter().all(is_once) {
            true => Reply::Done,
            false => Reply::Absurd(format!("directories were lost or doubled: {paths:?}")),
        })
    }
}
