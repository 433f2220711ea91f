//! Which writes are appends.
//!
//! A request says whether its descriptor has `O_APPEND`, but not whether its call has `RWF_APPEND` or `RWF_NOAPPEND`. The
//! kernel aims an append at its own copy of the size, so a write that aims elsewhere is none. The flags matter only if it
//! aims at a size that another machine has just made false, and only then is its system call looked at.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::rc::Rc;

use larkfs_fs::{Handle, Place, WriteMode};

use crate::error::{Error, Result};
use crate::ids::ErrandId;
use crate::kernel::SystemCall;
use crate::pages::FilePages;
use crate::types::Origin;
use crate::vfs::Vfs;

/// Sizes that the kernel no longer has, and at which a call that has the inode's lock may have aimed.
#[derive(Default)]
pub(super) struct FormerEnds(RefCell<Vec<Rc<RangeInclusive<u64>>>>);

impl Vfs {
    pub(super) async fn place(
        &self,
        origin: Origin,
        pages: &FilePages,
        handle: Handle,
        offset: u64,
        has_o_append: bool,
    ) -> Result<Place> {
        let (vnode, FormerEnds(former)) = (pages.vnode(), &pages.writing.former_ends);
        let sizes = self.kernel_sizes(vnode);
        let may_append = sizes.contains(&offset) || former.borrow().iter().any(|it| it.contains(&offset));
        if has_o_append {
            let appends = sizes == (offset..=offset)
                || match self.kernel.system_call(origin).await {
                    SystemCall::WriteInPlace => false,
                    SystemCall::Unknown => may_append,
                    _ => true,
                };
            return Ok(if appends { Place::End } else { Place::At(offset) });
        }
        self.acquire(pages, handle, WriteMode::Write).await?;
        if !may_append || self.client.size(vnode.ino()) == Some(offset) {
            return Ok(Place::At(offset));
        }
        match self.kernel.system_call(origin).await {
            SystemCall::Append => Ok(Place::End),
            // A node that has just started knows nothing of the kernel's size, but can ask.
            SystemCall::Unknown
                if sizes.start() == sizes.end()
                    || self.kernel.peek(vnode).await.is_none_or(|copy| copy.size == offset) =>
            {
                Box::pin(self.settle_unasked(vnode)).await;
                former.take();
                Err(Error::TryAgain)
            }
            _ => Ok(Place::At(offset)),
        }
    }

    /// The node may change the kernel's size, without the inode's lock, until the result is dropped.
    pub(crate) fn begin_resizing(&self, pages: Rc<FilePages>, sizes: RangeInclusive<u64>) -> impl Drop {
        let sizes = Rc::new(sizes);
        pages.writing.former_ends.0.borrow_mut().push(sizes.clone());
        scopeguard::guard((), move |()| {
            let vnode = pages.vnode();
            let passed = self
                .client
                .is_open_for_writing(vnode.ino())
                .then(|| self.kernel.touch(ErrandId::OTHER, vnode));
            self.host.spawn(async move {
                futures::future::OptionFuture::from(passed).await;
                pages.writing.former_ends.0.borrow_mut().retain(|it| !Rc::ptr_eq(it, &sizes));
            })
        })
    }
}
