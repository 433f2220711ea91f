//! Taking turns with another machine at a file's end, for writes whose flags cannot be seen.
//!
//! Such a write is refused if it has gone by an old size, and nothing tells the node that one is about to begin. But one
//! refusal shows that more are likely. So for as long as the **contest** lasts, no call begins without the token.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_fs::{Handle, WriteMode};

use crate::pages::FilePages;
use crate::vfs::Vfs;

/// The token goes to and fro for this long after the last write.
const CONTEST_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Contest {
    until: Cell<Option<Instant>>,
    is_refusing: Cell<bool>,
}

impl Contest {
    pub fn renew(&self, now: Instant) {
        self.until.set(Some(now + CONTEST_TIME));
    }

    pub fn is_on(&self, now: Instant) -> bool {
        self.is_refusing.get() || Some(now) < self.until.get()
    }

    /// The token comes with a mark, which must not return after a program has vouched for the file.
    pub fn end(&self) {
        self.until.set(None);
    }
}

impl Vfs {
    /// Before a write is refused. The contest begins only with the answer, however long the token takes to come.
    pub(super) async fn begin_contest(&self, pages: &FilePages, handle: Handle) {
        let contest = &pages.writing.contest;
        contest.is_refusing.set(true);
        scopeguard::defer! {
            contest.is_refusing.set(false);
            contest.renew(self.host.now());
        }
        self.settle_unasked(pages.vnode()).await;
        self.await_token_and_size(pages, handle).await
    }

    /// The last step of a write. Its program's next call may get the inode's lock before any pause does, so in a contest it is
    /// answered only with the token here, and the true size in the kernel.
    pub(super) async fn keep_turn(&self, pages: &FilePages, handle: Handle) {
        let Some(end) = pages.writing.contest.until.get().filter(|&it| it > self.host.now()) else { return };
        let _or_the_contest_is_over =
            self.host.until(end, Box::pin(self.await_token_and_size(pages, handle))).await;
    }

    async fn await_token_and_size(&self, pages: &FilePages, handle: Handle) {
        let vnode = pages.vnode();
        // The token can go and come back while a size is being set.
        let mut settled = None;
        while self.acquire(pages, handle, WriteMode::Write).await.is_ok()
            && let size = self.client.size(vnode.ino())
            && size > settled.max(Some(*self.kernel_sizes(vnode).start()))
        {
            self.settle_unasked(vnode).await;
            settled = size;
        }
    }

    /// A pause for the client. If that gives up its token in a contest, the pause goes on until the token is back.
    pub(crate) async fn pause_for_client(
        self: Rc<Self>,
        pages: Rc<FilePages>,
        drops_pages: bool,
    ) -> impl Drop {
        let (vfs, vnode) = (self.clone(), pages.vnode());
        let holds_token = move || {
            vfs.handles
                .any_writer(vnode)
                .is_some_and(|fh| vfs.client.holds_write(fh.handle(), WriteMode::Write))
        };
        scopeguard::guard(self.clone().pause_writes(pages.clone(), drops_pages).await, move |pause| {
            if pages.writing.contest.is_on(self.host.now()) && !holds_token() {
                self.regain_token(vnode, Some(WriteMode::Write), pause);
            }
        })
    }
}
