//! Mending one inode that disagrees with its names. No file loses a name, and no directory its last.
//!
//! The inode is changed first, and only if its names are still those that were found. A failure after that leaves
//! another disagreement, which the next comparison finds.

use larkfs_base::{Bytes, Ino};
use larkfs_meta::{Attr, Kind, Name, NewInode, Refusal};
use larkfs_shard::Link;
use rand::Rng;

use super::Mismatch;
use super::compare::Case;
use crate::{Operator, OperatorError};

const LOST_AND_FOUND: &str = "lost+found";
const LOST_AND_FOUND_MODE: u16 = 0o700;
/// A longer path is shown by its end.
const PATH_DEPTH_MAX: usize = 32;

impl Operator {
    /// Returns whether it is worth comparing again.
    pub(super) async fn mend(&self, case: Case) -> Result<bool, OperatorError> {
        match self.rename_or_recount(&case).await {
            Ok(Some(link)) => self.note_mending(case.mismatch, case.attr.ino, self.path_of(link).await),
            Ok(None) => {}
            // Deleting must work again before there can be room. Nothing deletes a file that has no name.
            Err(OperatorError::Refused(Refusal::NoSpace)) => {
                let advice = "make room, and run `larkfs accept-loss --yes`";
                tracing::error!(ino = %case.attr.ino, "there is no room to give a file its name back: {advice}");
                return Ok(false);
            }
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Returns a name that the inode has now, or `None` if a user has come in between.
    async fn rename_or_recount(&self, case: &Case) -> Result<Option<Link>, OperatorError> {
        let Case { mismatch, attr, last_name, names } = case;
        let entry = Some(attr.entry());
        let rank = |link: &&Link| (Some(*link) == last_name.as_ref(), link.dir == attr.parent);
        let kept = names.iter().max_by_key(rank).filter(|_| *mismatch != Mismatch::BelowItself);
        let link = match (kept, last_name) {
            (Some(kept), _) => kept.clone(),
            (None, Some(last)) if names.is_empty() && self.is_free(last, attr).await? => last.clone(),
            (None, _) => self.name_in_lost_and_found(attr, last_name.as_ref().or(names.first())).await?,
        };
        let count = u32::try_from(names.len().max(1)).unwrap_or(u32::MAX);
        if !self.recount(attr, count, link.dir).await?
            || kept.is_none() && !self.set_name(&link, None, entry).await?
        {
            return Ok(None);
        }
        for other in names.iter().filter(|&other| attr.kind == Kind::Directory && *other != link) {
            self.set_name(other, entry, None).await?;
        }
        Ok(Some(link))
    }

    /// Whether the directory of the inode's last name exists, and lacks that name.
    async fn is_free(&self, link: &Link, attr: &Attr) -> Result<bool, OperatorError> {
        let dir = self.read_inodes(&[link.dir].into()).await?.remove(&link.dir);
        Ok(dir.is_some_and(|(dir, _)| attr.dir_generation.admits(dir.generation))
            && self.set_name(link, None, None).await?)
    }

    /// The inode's number makes the name unique. The number of its lost directory keeps it beside its neighbours.
    async fn name_in_lost_and_found(&self, attr: &Attr, last: Option<&Link>) -> Result<Link, OperatorError> {
        let (dir, old_name) = last.map_or((0, &b""[..]), |last| (last.dir.number(), last.name.as_bytes()));
        let mut name = [format!("{dir}-{}-", attr.ino.number()).as_bytes(), old_name].concat();
        name.truncate(Name::BYTES_MAX);
        Ok(Link { dir: self.lost_and_found().await?, name: Name::new(&name)? })
    }

    /// The directories above a file may have kept others out, so only root may enter this one. Anybody may have taken
    /// its name in the root directory, and it then gets a number that nobody could have known.
    async fn lost_and_found(&self) -> Result<Ino, OperatorError> {
        let doubted_at = self.view.map().names_doubted_at.unwrap_or_default();
        let tag: u32 = self.view.host().random(|random| random.random());
        for name in [
            LOST_AND_FOUND.into(),
            format!("{LOST_AND_FOUND}.{doubted_at}"),
            format!("{LOST_AND_FOUND}.{tag}"),
        ] {
            let directory = NewInode {
                kind: Kind::Directory,
                mode: LOST_AND_FOUND_MODE,
                umask: 0,
                uid: 0,
                gid: 0,
                rdev: 0,
                contents: Bytes::new(),
            };
            let find = async || self.client.lookup(Ino::ROOT, name.as_bytes()).await.ok().flatten();
            if find().await.is_none()
                && let Err(larkfs_fs::Error::NoSpace) =
                    self.client.make(Ino::ROOT, name.as_bytes(), directory).await
            {
                return Err(Refusal::NoSpace.into());
            }
            if let Some(Attr { ino, kind: Kind::Directory, uid: 0, mode, .. }) = find().await
                && mode & 0o077 == 0
            {
                return Ok(ino);
            }
        }
        Err(Refusal::Exists.into())
    }

    async fn path_of(&self, link: Link) -> String {
        let (mut path, mut next) = (String::new(), Some(link));
        for _ in 0..PATH_DEPTH_MAX {
            let Some(Link { dir, name }) = next else { break };
            path = format!("/{}{path}", String::from_utf8_lossy(name.as_bytes()));
            if dir == Ino::ROOT {
                return path;
            }
            let inode = self.read_inodes(&[dir].into()).await.ok().and_then(|mut read| read.remove(&dir));
            next = inode.and_then(|(attr, last)| last.filter(|last| last.dir == attr.parent));
        }
        format!("...{path}")
    }
}
