//! Names that lead into a [placeholder](larkfs_map::Shard::placeholder).
//!
//! They must make way, so that the files can be restored or made anew. But the real shard may yet turn up, and nothing else
//! says what its files were called. So the shard of each such name's directory keeps a record of it, from which it is put back.

use larkfs_base::ShardId;
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_meta::Entry;
use larkfs_shard::Link;
use serde::{Deserialize, Serialize};

use super::calls::{RECORDS_PER_PAGE, Reply, change, read};
use crate::{Operator, OperatorError};

#[derive(Serialize, Deserialize)]
struct ListWithheld {
    shard: ShardId,
    after: Option<(Link, Entry)>,
    complaint: bool,
}

impl Request for ListWithheld {
    const METHOD: Method = Method(Service::Operator, 40);
    type Reply = Reply<Vec<(Link, Entry)>>;
}

#[derive(Serialize, Deserialize)]
struct SetWithheld {
    link: Link,
    entry: Entry,
    is_withheld: bool,
    complaint: bool,
}

impl Request for SetWithheld {
    const METHOD: Method = Method(Service::Operator, 41);
    type Reply = Reply<bool>;
}

impl Operator {
    /// Removes a name that leads to no inode. No later inode has its number and generation, so it can only ever lead anywhere again if a
    /// missing shard turns up.
    pub(crate) async fn remove_dangling_name(&self, link: &Link, entry: Entry) -> Result<(), OperatorError> {
        if self.view.map().is_placeholder(entry.ino.shard()) {
            self.set_withheld(link, entry, true).await?;
        }
        self.set_name(link, Some(entry), None).await.map(drop)
    }

    /// Puts back the names of the shards that have turned up, where they are still free. Their inodes count them already,
    /// or else the comparison that follows sees to that.
    pub(super) async fn put_back_withheld_names(&self) -> Result<(), OperatorError> {
        self.in_each_shard(async |shard| {
            let mut after = None;
            loop {
                let list = |complaint| ListWithheld { shard, after: after.clone(), complaint };
                let mut page = self.read_page(shard, list).await?;
                after = page.get(RECORDS_PER_PAGE - 1).cloned();
                page.retain(|(_, entry)| !self.view.map().is_placeholder(entry.ino.shard()));
                let inodes = self.read_inodes(&page.iter().map(|(_, entry)| entry.ino).collect()).await?;
                for (link, entry) in page {
                    if inodes.get(&entry.ino).is_some_and(|(attr, _)| entry.leads_to(attr)) {
                        self.set_name(&link, None, Some(entry)).await?;
                    }
                    self.set_withheld(&link, entry, false).await?;
                }
                if after.is_none() {
                    return Ok(());
                }
            }
        })
        .await
    }

    async fn set_withheld(&self, link: &Link, entry: Entry, is_withheld: bool) -> Result<(), OperatorError> {
        let request = |complaint| SetWithheld { link: link.clone(), entry, is_withheld, complaint };
        self.inspect(link.dir.shard(), request).await.map(drop)
    }

    pub(super) fn serve_withheld_names(&self) {
        self.managers.serve(
            |ask: &ListWithheld| (ask.shard, ask.complaint),
            |manager, ask| {
                read(manager, move |state| state.withheld_names(ask.after.as_ref(), RECORDS_PER_PAGE))
            },
        );
        let host = self.view.host().clone();
        self.managers.serve(
            |ask: &SetWithheld| (ask.link.dir.shard(), ask.complaint),
            move |manager, SetWithheld { link, entry, is_withheld, .. }| {
                change(manager, host.wall_clock(), move |draft| {
                    draft.set_withheld(&link, entry, is_withheld);
                    Ok(())
                })
            },
        );
    }
}
