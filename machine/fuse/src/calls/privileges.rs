//! A setuid or setgid program that is changed loses those bits. The kernel says when, and we do it.

use larkfs_base::Ino;
use larkfs_client::{Attr, Kind, SetAttr};

use super::Server;
use crate::errno::Result;

const SETUID: u16 = libc::S_ISUID as u16;
const SETGID: u16 = libc::S_ISGID as u16;
const GROUP_MAY_RUN: u16 = libc::S_IXGRP as u16;

pub(super) fn privileges(attr: &Attr) -> u16 {
    match attr.kind {
        Kind::Directory => 0,
        _ if attr.mode & GROUP_MAY_RUN != 0 => attr.mode & (SETUID | SETGID),
        _ => attr.mode & SETUID,
    }
}

impl Server {
    /// The kernel asks at every write. Remembering the few such files spares the others a question
    /// to their manager.
    pub(super) fn note_privileges(&self, attr: &Attr) {
        match privileges(attr) {
            0 => self.privileged.borrow_mut().remove(&attr.ino),
            _ => self.privileged.borrow_mut().insert(attr.ino),
        };
    }

    /// `None` if it has none.
    pub(super) async fn mode_without_privileges(&self, ino: Ino) -> Result<Option<u16>> {
        if !self.privileged.borrow().contains(&ino) {
            return Ok(None);
        }
        let attr = self.client.getattr(ino).await?.attr;
        Ok((privileges(&attr) != 0).then(|| attr.mode & !privileges(&attr)))
    }

    pub(super) async fn drop_privileges(&self, ino: Ino) -> Result<()> {
        if let mode @ Some(_) = self.mode_without_privileges(ino).await? {
            self.note_privileges(
                &self.client.setattr(ino, SetAttr { mode, ..SetAttr::default() }).await?.attr,
            );
            self.grants.forget_attrs(ino).await;
        }
        Ok(())
    }

    /// For an ACL that is set by somebody outside the file's group.
    pub(super) async fn drop_setgid(&self, ino: Ino) -> Result<()> {
        let mode = self.client.getattr(ino).await?.attr.mode;
        if mode & SETGID != 0 {
            self.client.setattr(ino, SetAttr { mode: Some(mode & !SETGID), ..SetAttr::default() }).await?;
        }
        Ok(())
    }
}
