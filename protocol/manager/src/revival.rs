//! Giving names to inodes of a snapshot. The directory's manager has them exhumed in their shards, and then names those
//! of each shard in one transaction.

use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use larkfs_base::{Epoch, Ino, ShardId};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_meta::{Caller, Done, Entry, Kind, Name, Redirect, Refusal, Scratch, Submit};
use larkfs_shard::{Draft, Exhumed, Link, Newborn, Obstacle, Right, Step};
use serde::{Deserialize, Serialize};

use crate::namespace::require_rights_to_name;
use crate::patience::Patience;
use crate::{Failure, Manager};

pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Revive {
    pub snapshot: Epoch,
    pub dir: Ino,
    /// At most [`Revive::NAMES_MAX`].
    pub names: Vec<OldName>,
    /// It must have owned each inode or been able to read and write it, and be able to change the directory now.
    pub caller: Option<Caller>,
    pub complaint: bool,
}

impl Revive {
    pub const NAMES_MAX: usize = 64;
}

/// A name that is to lead to an inode of the snapshot again.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OldName {
    pub name: Name,
    pub entry: Entry,
    /// What has the name now. If anything else has, this fails with [`Refusal::Changed`].
    pub replaces: Option<Entry>,
}

impl Request for Revive {
    const METHOD: Method = Method(Service::Manager, 40);
    /// What each name leads to, in any order. [`Refusal::Exists`] means that the file can only be copied, and
    /// [`Refusal::Stale`] that the snapshot or the directory has gone.
    type Reply = Result<Vec<(Name, Result<Ino, Refusal>)>, Redirect>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Exhume {
    pub shard: ShardId,
    snapshot: Epoch,
    inos: Vec<Ino>,
    caller: Option<Caller>,
    pub complaint: bool,
}

impl Request for Exhume {
    const METHOD: Method = Method(Service::Manager, 41);
    type Reply = Result<Vec<Result<(Kind, Exhumed), Refusal>>, Redirect>;
}

impl Manager {
    pub(crate) async fn revive(self: Rc<Self>, request: Revive) -> <Revive as Request>::Reply {
        let names = request.names.iter().take(Revive::NAMES_MAX).sorted_by_key(|it| &it.name);
        let names = names.dedup_by(|a, b| a.name == b.name).sorted_by_key(|it| it.entry.ino).collect_vec();
        // A second name of a file must find the first in place.
        let can_share = |a: &&OldName, b: &&OldName| {
            a.entry.ino.shard() == b.entry.ino.shard()
                && a.entry.ino != b.entry.ino
                && [a, b].iter().all(|it| it.entry.kind != Kind::Directory)
        };
        let groups = names.chunk_by(can_share).map(async |group| {
            let outcomes = loop {
                match self.try_revive(&request, group).await {
                    Ok(outcomes) => break outcomes,
                    Err(Failure::Obstacle(Obstacle::Refused(refusal))) => {
                        break vec![Err(refusal); group.len()];
                    }
                    Err(Failure::Obstacle(Obstacle::Retry)) => {
                        self.host().sleep(self.host().jitter(RETRY_PAUSE)).await
                    }
                    Err(Failure::Redirect(redirect)) => return Err(redirect),
                }
            };
            Ok(group.iter().map(|it| it.name.clone()).zip(outcomes).collect_vec())
        });
        Ok(try_join_all(groups).await?.concat())
    }

    /// `group` is one directory, or other inodes of one shard.
    async fn try_revive(
        self: &Rc<Self>,
        &Revive { snapshot, dir, ref caller, .. }: &Revive,
        group: &[&OldName],
    ) -> Result<Vec<Result<Ino, Refusal>>, Failure> {
        let (shard, inos) = (group[0].entry.ino.shard(), group.iter().map(|it| it.entry.ino).collect_vec());
        let exhume =
            |complaint| Exhume { shard, snapshot, inos: inos.clone(), caller: caller.clone(), complaint };
        let exhumed = self.router.call(shard, exhume).await?;
        let submit = Submit { now: self.host().wall_clock(), caller: caller.clone(), ..Submit::default() };
        let patience = Patience::default();
        let (mut transaction, mut steps, mut outcomes) =
            (self.begin(&submit, &patience), Vec::new(), Vec::new());
        for (&&OldName { ref name, entry, replaces }, exhumed) in group.iter().zip(exhumed) {
            let found = self.find(dir, name).await?;
            let is_directory = |it: Entry| it.kind == Kind::Directory;
            let link = Link { dir, name: name.clone() };
            outcomes.push(match (found.entry, exhumed) {
                // The request may have been repeated.
                (Some(present), _) if present == entry || is_directory(present) && is_directory(entry) => {
                    Ok(present.ino)
                }
                (present, _) if present != replaces => Err(Refusal::Changed),
                (Some(present), _) if is_directory(present) || is_directory(entry) => {
                    Err(Refusal::IsDirectory)
                }
                _ if found.dir.scratch != Scratch::Outside => Err(Refusal::CrossesScratch),
                (_, Err(refusal)) => Err(refusal),
                (_, Ok((kind, _))) if kind != entry.kind => Err(Refusal::Invalid),
                (_, Ok((_, Exhumed::Directory(old)))) => {
                    let add = vec![Step::Add(Newborn::like(*old, &found.dir).named(name))];
                    return match self.give_name(transaction, (dir, name), shard, add, |_| true).await?? {
                        Done::Inode(made) => Ok(vec![Ok(made.ino)]),
                        _ => Err(Refusal::Invalid.into()),
                    };
                }
                (_, Ok((_, file))) => {
                    require_rights_to_name(&mut transaction, &found);
                    steps.push(Step::Entry { dir, name: name.clone(), expect: replaces, set: Some(entry) });
                    steps.extend(replaces.map(|it| Step::Unlink(it.ino)));
                    steps.push(match file {
                        Exhumed::Orphan { version } => Step::Revive { ino: entry.ino, version, link },
                        _ => {
                            transaction.require(entry.ino, Right::Link);
                            Step::Link(entry.ino)
                        }
                    });
                    Ok(entry.ino)
                }
            });
        }
        if !steps.is_empty() {
            transaction.take_steps(steps, Ok(Done::Applied)).await??;
        }
        Ok(outcomes)
    }

    pub(crate) async fn exhume(self: Rc<Self>, request: Exhume) -> <Exhume as Request>::Reply {
        let Exhume { snapshot, inos, caller, .. } = &request;
        self.seal(*snapshot).await?;
        self.orphans.exhuming.borrow_mut().extend(inos);
        scopeguard::defer!(self.orphans.exhuming.borrow_mut().retain(|it| !inos.contains(it)));
        let exhume = |draft: &mut Draft<'_>, ino| {
            let old = self.past(draft.state(), *snapshot).ok_or(Refusal::Stale)?.version(ino)?;
            let kind = old.attr.kind;
            caller.as_ref().map_or(Ok(()), |caller| old.check_may_revive(caller))?;
            Ok(draft.exhume(*snapshot, old)?.map(|exhumed| (kind, exhumed)))
        };
        let mut outcomes = Vec::new();
        while outcomes.len() < inos.len() {
            let step = self.commit(self.host().wall_clock(), |draft| {
                let next = |&ino| if draft.is_large() { None } else { exhume(draft, ino).transpose() };
                Ok(inos[outcomes.len()..].iter().take(Revive::NAMES_MAX).map_while(next).collect_vec())
            });
            match step.await {
                Ok(done) => outcomes.extend(done),
                Err(Failure::Obstacle(Obstacle::Refused(refusal))) => {
                    outcomes.resize(inos.len(), Err(refusal))
                }
                Err(Failure::Obstacle(Obstacle::Retry)) => {}
                Err(Failure::Redirect(redirect)) => return Err(redirect),
            }
        }
        Ok(outcomes)
    }
}
