//! What the mender of names asks of the managers. Each reading includes every change that was committed before it.

use std::rc::Rc;

use larkfs_base::{Ino, ShardId, Timestamp};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_manager::{Failure, Manager};
use larkfs_meta::{Attr, Entry, Redirect, Refusal};
use larkfs_shard::{Draft, Link, Obstacle, State, Step};
use serde::{Deserialize, Serialize};

use crate::{Operator, OperatorError};

pub(super) const RECORDS_PER_PAGE: usize = 512;

pub(super) type Reply<T> = Result<Result<T, Refusal>, Redirect>;

#[derive(Serialize, Deserialize)]
pub(super) struct ListLinks {
    pub shard: ShardId,
    pub after: Option<Link>,
    pub complaint: bool,
}

impl Request for ListLinks {
    const METHOD: Method = Method(Service::Operator, 21);
    type Reply = Reply<Vec<(Link, Entry)>>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct ListInodes {
    pub from: Ino,
    pub complaint: bool,
}

impl Request for ListInodes {
    const METHOD: Method = Method(Service::Operator, 22);
    type Reply = Reply<Vec<Attr>>;
}

/// The reply has those that exist, each with its last name.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadInodes {
    pub shard: ShardId,
    pub inos: Vec<Ino>,
    pub complaint: bool,
}

impl Request for ReadInodes {
    const METHOD: Method = Method(Service::Operator, 23);
    type Reply = Reply<Vec<(Attr, Option<Link>)>>;
}

/// The reply is false if the name is not as expected, or its directory is gone.
#[derive(Serialize, Deserialize)]
struct SetName {
    link: Link,
    expect: Option<Entry>,
    set: Option<Entry>,
    complaint: bool,
}

impl Request for SetName {
    const METHOD: Method = Method(Service::Operator, 24);
    type Reply = Reply<bool>;
}

/// See [`Draft::recount`]. The reply is whether it was done.
#[derive(Serialize, Deserialize)]
struct Recount {
    ino: Ino,
    names_version: u64,
    names: u32,
    parent: Ino,
    complaint: bool,
}

impl Request for Recount {
    const METHOD: Method = Method(Service::Operator, 25);
    type Reply = Reply<bool>;
}

impl Operator {
    /// Changes a name, and not its inode. Returns false if the name is not as expected.
    pub async fn set_name(
        &self,
        link: &Link,
        expect: Option<Entry>,
        set: Option<Entry>,
    ) -> Result<bool, OperatorError> {
        self.inspect(link.dir.shard(), |complaint| SetName { link: link.clone(), expect, set, complaint })
            .await
    }

    /// Returns false if the inode's names have changed since `attr` was read.
    pub(super) async fn recount(&self, attr: &Attr, names: u32, parent: Ino) -> Result<bool, OperatorError> {
        let Attr { ino, names_version, .. } = *attr;
        self.inspect(ino.shard(), |complaint| Recount { ino, names_version, names, parent, complaint }).await
    }

    pub(super) fn serve_name_calls(&self) {
        self.managers.serve(
            |ask: &ListLinks| (ask.shard, ask.complaint),
            |manager, ask| read(manager, move |state| state.links(ask.after.as_ref(), RECORDS_PER_PAGE)),
        );
        self.managers.serve(
            |ask: &ListInodes| (ask.from.shard(), ask.complaint),
            |manager, ask| read(manager, move |state| state.attrs(ask.from, RECORDS_PER_PAGE)),
        );
        self.managers.serve(
            |ask: &ReadInodes| (ask.shard, ask.complaint),
            |manager, ask| {
                read(manager, move |state| {
                    let inode = |&ino| Some((state.attr(ino).ok()?, state.last_name(ino)));
                    ask.inos.iter().take(RECORDS_PER_PAGE).filter_map(inode).collect()
                })
            },
        );
        let [naming, counting] = [(); 2].map(|()| self.view.host().clone());
        self.managers.serve(
            |ask: &SetName| (ask.link.dir.shard(), ask.complaint),
            move |manager, SetName { link: Link { dir, name }, expect, set, .. }| {
                change(manager, naming.wall_clock(), move |draft| {
                    // The call may have been repeated.
                    let expect = if draft.state().entry(dir, &name)? == set { set } else { expect };
                    draft.take_steps(&[Step::Entry { dir, name: name.clone(), expect, set }]).map(drop)
                })
            },
        );
        self.managers.serve(
            |ask: &Recount| (ask.ino.shard(), ask.complaint),
            move |manager, Recount { ino, names_version, names, parent, .. }| {
                change(manager, counting.wall_clock(), move |draft| {
                    draft.recount(ino, names_version, names, parent)
                })
            },
        );
    }
}

pub(super) async fn read<T>(manager: Rc<Manager>, read: impl Fn(State<'_>) -> T) -> Reply<T> {
    manager.catch_up().await?;
    Ok(Ok(manager.applied(read).await))
}

pub(super) async fn change(
    manager: Rc<Manager>,
    now: Timestamp,
    plan: impl Fn(&mut Draft<'_>) -> Result<(), Obstacle>,
) -> Reply<bool> {
    match manager.commit(now, |draft| Ok(plan(draft)?)).await {
        Ok(()) => Ok(Ok(true)),
        Err(Failure::Obstacle(Obstacle::Refused(Refusal::NoSpace))) => Ok(Err(Refusal::NoSpace)),
        Err(Failure::Obstacle(_)) => Ok(Ok(false)),
        Err(Failure::Redirect(redirect)) => Err(redirect),
    }
}
