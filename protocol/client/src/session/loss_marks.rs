//! Telling other nodes, and this one after a restart, that a file has lost writes.
//!
//! The node that drops them puts a *mark* on the file, and no node lets a marked file replace another. The mark is a
//! hidden extended attribute. It names the size and the time of the last change that the writer knew of, and counts only
//! while the file still has those. So no write has to clear it, and one that comes late does not hit a newer version.

use std::rc::Rc;

use larkfs_base::{Bytes, Timestamp};
use larkfs_meta::{Attr, Change, InodeView, LOSS_MARK_XATTR, Purpose, Query, Token, XattrMode};

use super::{Order, Session, inode_in};
use crate::files::File;

/// Tells one version of a file's contents from the next.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Stamp(u64, Timestamp);

impl Stamp {
    pub fn of(attr: &Attr) -> Stamp {
        Stamp(attr.size, attr.mtime)
    }

    fn to_bytes(self) -> Bytes {
        let Stamp(size, Timestamp { seconds, nanos }) = self;
        format!("{size} {seconds}.{nanos:09}").into()
    }
}

pub(crate) fn has_loss_mark(view: &InodeView) -> bool {
    view.xattrs.get(LOSS_MARK_XATTR).is_some_and(|mark| *mark == Stamp::of(&view.attr).to_bytes())
}

impl Session {
    /// Marks the file, if it has lost writes or has some that find no room. The work goes on if the result is dropped.
    pub fn mark_loss(&self, file: &File) -> impl Future<Output = ()> + use<> {
        let (session, open) = (self.by(None), self.0.files.count_open(file.ino));
        let file = Rc::clone(&open.file);
        // One at a time is enough, since it looks again when it is done.
        if file.marks_wanted.replace(file.marks_wanted.get() + 1) == 0 {
            self.host().spawn(async move {
                let file = &open.file;
                while let served @ 1.. = file.marks_wanted.get() {
                    session.put_mark(file).await;
                    file.marks_wanted.update(|wanted| wanted - served);
                }
                file.changed.notify();
            });
        }
        async move { file.changed.wait_until(|| file.marks_wanted.get() == 0).await }
    }

    async fn put_mark(&self, file: &File) {
        let ino = file.ino;
        // A commit that has been sent may still change the stamp.
        drop(file.hold_commits().await);
        let Ok(view) = inode_in(self.ask(Query::Inode { ino, from: 0, purpose: Purpose::Look }).await, ino)
        else {
            return;
        };
        let stamp = Stamp::of(&view.attr);
        let lacks_writes = self.0.files.lost.error(ino).is_some() || file.buffer.borrow().stuck().is_some();
        if lacks_writes && file.stamp.get() == Some(stamp) && !has_loss_mark(&view) {
            let (name, value) = (Bytes::from_static(LOSS_MARK_XATTR), Some(stamp.to_bytes()));
            let change = Change::SetXattr { ino, name, value, mode: XattrMode::Either };
            let marked = self.submit(Order::new(ino.shard(), change, vec![Token::Inode(ino)])).await;
            if let Err(refusal) = marked.outcome {
                tracing::warn!(%ino, "other nodes cannot be told that a file has lost writes: {refusal}");
            }
        }
    }
}
