//! Refusing to move a directory into itself.
//!
//! That needs the new parent's ancestors at one instant, so the mover holds the tree, and nobody else in the cluster can
//! move a directory meanwhile. A user chooses the depth, so the time for which the tree is held must not grow with it.
//! The mover therefore first climbs with nothing held, which gives only a guess. With the tree held, it has all of those
//! directories' parents read again at once.

use std::collections::BTreeMap;
use std::rc::Rc;

use futures::future::try_join_all;
use larkfs_base::{Ino, ShardId};
use larkfs_host::Work;
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_meta::{Redirect, Refusal, Token};
use larkfs_shard::{Obstacle, State, Step};
use serde::{Deserialize, Serialize};

use crate::coordinator::Transaction;
use crate::{Failure, Manager};

/// How many levels the new parent may lie below the root, or below the old parent. No path names half as many.
const CLIMBED_LEVELS_MAX: usize = 4096;
const LEVELS_PER_GUESS_MAX: usize = 16;
const PARENTS_PER_READ_MAX: usize = 128;
/// If the guess has missed more ancestors than this, the mover lets go of the tree and climbs again.
const MISSED_LEVELS_MAX: usize = 8;

/// Gives the next ancestors of a directory, as far as its shard has them. They may be out of date.
#[derive(Serialize, Deserialize)]
pub(crate) struct GuessAncestors {
    pub dir: Ino,
    pub complaint: bool,
}

impl Request for GuessAncestors {
    const METHOD: Method = Method(Service::Manager, 20);
    type Reply = Result<Vec<Ino>, Redirect>;
}

/// Gives the latest parent of each directory that still exists.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadParents {
    pub shard: ShardId,
    dirs: Vec<Ino>,
    pub complaint: bool,
}

impl Request for ReadParents {
    const METHOD: Method = Method(Service::Manager, 21);
    type Reply = Result<Vec<Option<Ino>>, Redirect>;
}

/// A directory that is to change its parent.
pub(crate) struct Move {
    pub moved: Ino,
    pub old_dir: Ino,
    pub new_dir: Ino,
}

impl Move {
    /// The transaction commits only if `moved` is still in `old_dir`, and then it cannot be above that.
    fn is_outside(&self, dir: Ino) -> bool {
        dir == Ino::ROOT || dir == self.old_dir
    }
}

fn parent_of(state: State<'_>, dir: Ino) -> Option<Ino> {
    state.directory(dir).ok().map(|attr| attr.parent)
}

impl Manager {
    /// Holds the tree for the transaction, and gives a refusal if one of these directories would lie within itself.
    /// That is the answer only if they still have their names.
    pub(crate) async fn hold_tree_for_moves(
        &self,
        transaction: &mut Transaction<'_>,
        moves: &[Move],
    ) -> Result<Result<(), Refusal>, Failure> {
        let mut guess = Vec::new();
        for it in moves {
            guess.extend(
                self.climb(it.new_dir, |dir| {
                    dir == it.moved
                        || it.is_outside(dir)
                        || larkfs_base::planted("moves-climb-with-the-tree-held")
                })
                .await?,
            );
        }
        let early = if larkfs_base::planted("moves-believe-their-guess") {
            Some(self.parents_of(transaction, &guess).await?)
        } else {
            None
        };
        transaction.prepare(Ino::ROOT.shard(), vec![Step::HoldTree]).await?;
        let mut parents = match early {
            Some(parents) => parents,
            None => self.parents_of(transaction, &guess).await?,
        };
        for it in moves {
            if let Err(refusal) = self.check_no_loop(transaction, it, &mut parents).await? {
                return Ok(Err(refusal));
            }
        }
        Ok(Ok(()))
    }

    async fn check_no_loop(
        &self,
        transaction: &Transaction<'_>,
        it @ &Move { moved, new_dir, .. }: &Move,
        parents: &mut BTreeMap<Ino, Option<Ino>>,
    ) -> Result<Result<(), Refusal>, Failure> {
        let (mut dir, mut missed) = (new_dir, 0);
        for _ in 0..CLIMBED_LEVELS_MAX {
            if it.is_outside(dir) {
                return Ok(Ok(()));
            } else if dir == moved {
                return Ok(Err(Refusal::Invalid));
            } else if !parents.contains_key(&dir) {
                missed += 1;
                if missed > MISSED_LEVELS_MAX && !larkfs_base::planted("moves-climb-with-the-tree-held") {
                    return Err(Obstacle::Retry.into());
                }
                parents.extend(self.parents_of(transaction, &[dir]).await?);
            }
            // Only a directory that has been removed can have an ancestor that is gone.
            let gone = if dir == new_dir { Refusal::Stale } else { Refusal::NotFound };
            dir = parents.get(&dir).copied().flatten().ok_or(gone)?;
        }
        Ok(Err(Refusal::NameTooLong))
    }

    /// The directory and those that seem to be above it, up to the first that `is_top`, which is left out.
    async fn climb(&self, from: Ino, is_top: impl Fn(Ino) -> bool) -> Result<Vec<Ino>, Redirect> {
        let (mut climbed, mut next) = (Vec::new(), vec![from]);
        loop {
            let Some(&dir) = next.last() else { return Ok(climbed) };
            for dir in next {
                if is_top(dir) || climbed.len() == CLIMBED_LEVELS_MAX {
                    return Ok(climbed);
                }
                climbed.push(dir);
            }
            next = self.router.call(dir.shard(), |complaint| GuessAncestors { dir, complaint }).await?;
        }
    }

    async fn parents_of(
        &self,
        transaction: &Transaction<'_>,
        dirs: &[Ino],
    ) -> Result<BTreeMap<Ino, Option<Ino>>, Failure> {
        self.host().charge(Work::RecordsRead(dirs.len()));
        let mut by_shard: BTreeMap<ShardId, Vec<Ino>> = BTreeMap::new();
        dirs.iter().for_each(|&dir| by_shard.entry(dir.shard()).or_default().push(dir));
        let parts = by_shard
            .iter()
            .flat_map(|(&shard, dirs)| dirs.chunks(PARENTS_PER_READ_MAX).map(move |part| (shard, part)));
        let reads = parts.map(async |(shard, dirs)| {
            let request = |complaint| ReadParents { shard, dirs: dirs.to_vec(), complaint };
            Ok::<_, Redirect>(dirs.iter().copied().zip(self.router.call(shard, request).await?))
        });
        let read = transaction.wait_for(try_join_all(reads)).await;
        transaction.check_is_whole()?;
        Ok(read?.into_iter().flatten().collect())
    }

    pub(crate) async fn guess_ancestors(
        self: Rc<Self>,
        request: GuessAncestors,
    ) -> Result<Vec<Ino>, Redirect> {
        let guessed = self.tip(|state| {
            let above = |&dir: &Ino| (dir.shard() == self.shard).then(|| parent_of(state, dir))?;
            std::iter::successors(above(&request.dir), above).take(LEVELS_PER_GUESS_MAX).collect()
        });
        Ok(guessed.await)
    }

    pub(crate) async fn read_parents(
        self: Rc<Self>,
        ReadParents { mut dirs, .. }: ReadParents,
    ) -> <ReadParents as Request>::Reply {
        dirs.truncate(PARENTS_PER_READ_MAX);
        self.host().give_way().await;
        self.await_intents(&Vec::from_iter(dirs.iter().map(|&dir| Token::Inode(dir)))).await;
        self.host().charge(Work::RecordsRead(dirs.len()));
        self.record(|draft| dirs.iter().map(|&dir| parent_of(draft.state(), dir)).collect()).await
    }
}
