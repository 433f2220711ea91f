//! Requests from the [hidden mount](crate::twins).

use std::time::Duration;

use larkfs_vfs::{Fh, Origin};
use rustix::io::Errno;

use super::files::open_flags;
use super::{Calls, done};
use crate::errno::Result;
use crate::twins::attr_of;
use crate::wire::abi::{self, AttrOut, EntryOut, GetattrIn, HandleIn, OpenIn, OpenOut, SetattrIn, op};
use crate::wire::{Reply, Request};

impl Calls {
    pub(super) async fn call_twin(&self, origin: Origin, mut request: Request) -> Result<Reply> {
        let (vfs, vnode) = (&self.vfs, request.vnode());
        let attr_out = |timeout: Duration, size| {
            let attr = abi::Attr { size, ..attr_of(vnode, vfs.is_twin_retired(vnode)) };
            let (attr_valid, attr_valid_nsec) = (timeout.as_secs(), timeout.subsec_nanos());
            Ok(Reply::of(&AttrOut { attr_valid, attr_valid_nsec, dummy: 0, attr }))
        };
        match request.header.opcode {
            op::LOOKUP => Ok(Reply::of(&EntryOut {
                nodeid: vnode.twin().0,
                attr: attr_of(vnode, false),
                ..EntryOut::default()
            })),
            op::OPEN => {
                let Fh(fh) =
                    vfs.open_twin(origin, vnode, open_flags(request.record::<OpenIn>()?.flags).access)?;
                Ok(Reply::of(&OpenOut { fh, open_flags: abi::FOPEN_KEEP_CACHE, backing_id: 0 }))
            }
            op::GETATTR => match request.record::<GetattrIn>()?.fh {
                fh if Fh(fh) == Fh::OF_ERRANDS => attr_out(Duration::ZERO, 0),
                fh => attr_out(vfs.twins_gate(origin, vnode, Fh(fh)).await?, 0),
            },
            op::SETATTR => {
                attr_out(Duration::ZERO, vfs.size_for_twin(vnode, request.record::<SetattrIn>()?.size))
            }
            op::READ => self.read(origin, request).await,
            op::WRITE => self.write(origin, request).await,
            op::FALLOCATE => {
                vfs.prepare_removal_from_twin(vnode).await?;
                self.fallocate(origin, request).await
            }
            op::FSYNC => done(vfs.fsync_twin(origin, vnode, Fh(request.record::<HandleIn>()?.fh)).await),
            op::RELEASE => {
                vfs.release(Fh(request.record::<HandleIn>()?.fh));
                Ok(Reply::default())
            }
            _ => Err(Errno::NOSYS.into()),
        }
    }
}
