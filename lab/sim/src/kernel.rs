//! The workers' calls, made through the model of Linux and its caches.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use larkfs_base::Timestamp;
use larkfs_check::{Access, Fault, Grip, Label, LockKind, Mount, Nanos};
use larkfs_fs::{LockFamily, Refusal, Seek};
use larkfs_host::Host;
use larkfs_kernel::{File, Program};
use larkfs_vfs::{AccessMode, AllocateMode, AttrChange, Error, OpenFlags, RenameMode, Time};

use crate::mount::{self, lock_family};

const WHOLE_FILE: Range<u64> = 0..u64::MAX;

pub(crate) struct KernelMount {
    pub host: Host,
    pub program: Rc<Program>,
    pub stopwatch: Rc<dyn Fn() -> Duration>,
}

fn fault(error: Error) -> Fault {
    match error {
        Error::Fs(error) => mount::fault(error),
        Error::Unusable => mount::fault(larkfs_fs::Error::WritesLost),
        other => Fault::Other(other.to_string()),
    }
}

impl KernelMount {
    /// A system call goes on to its end even if its program is killed.
    async fn call<A: 'static, T: 'static>(
        &self,
        on: &Rc<A>,
        call: impl AsyncFnOnce(&A) -> Result<T, Error> + 'static,
    ) -> Result<T, Fault> {
        let on = on.clone();
        self.finish(async move { call(&on).await }).await
    }

    async fn finish<T: 'static>(
        &self,
        call: impl Future<Output = Result<T, Error>> + 'static,
    ) -> Result<T, Fault> {
        let (sender, outcome) = oneshot::channel();
        self.host.spawn(async move { _ = sender.send(call.await) });
        outcome.await.expect("the caller ends with the node").map_err(fault)
    }

    async fn on_paths<const N: usize, T: 'static>(
        &self,
        paths: [&str; N],
        call: impl AsyncFnOnce(&Program, [String; N]) -> Result<T, Error> + 'static,
    ) -> Result<T, Fault> {
        let paths = paths.map(str::to_owned);
        self.call(&self.program, async move |program| call(program, paths).await).await
    }
}

impl Mount for KernelMount {
    type File = Rc<File>;

    fn now(&self) -> Nanos {
        (self.stopwatch)().as_nanos() as Nanos
    }

    async fn sleep(&self, span: Duration) {
        self.host.sleep(span).await;
    }

    async fn attach(&self) -> Result<(), Fault> {
        Ok(())
    }

    async fn open(&self, path: &str, access: Access) -> Result<Rc<File>, Fault> {
        let flags = OpenFlags {
            access: match access {
                Access::Read => AccessMode::ReadOnly,
                Access::Write | Access::Create => AccessMode::ReadWrite,
                Access::WriteThrough | Access::Append | Access::Truncate => AccessMode::WriteOnly,
            },
            append: access == Access::Append,
            truncate: access == Access::Truncate,
            exclusive: access == Access::Create,
            sync: access == Access::WriteThrough,
            ..OpenFlags::default()
        };
        self.on_paths([path], async move |program, [path]| match access {
            Access::Create => program.create(&path, flags).await,
            _ => program.open(&path, flags).await,
        })
        .await
        .map(Rc::new)
    }

    async fn read(&self, file: &Rc<File>, offset: u64, len: usize) -> Result<Vec<u8>, Fault> {
        self.call(file, async move |file| file.read(offset, len).await).await
    }

    async fn write(&self, file: &Rc<File>, offset: u64, bytes: Vec<u8>) -> Result<(), Fault> {
        self.call(file, async move |file| file.write(offset, bytes).await).await
    }

    async fn truncate(&self, file: &Rc<File>, size: u64) -> Result<(), Fault> {
        self.call(file, async move |file| file.truncate(size).await).await
    }

    async fn punch(&self, file: &Rc<File>, bytes: Range<u64>, grow: bool) -> Result<(), Fault> {
        self.call(file, async move |file| {
            file.allocate(bytes, AllocateMode { zero: true, keep_size: !grow }).await
        })
        .await
    }

    async fn reserve(&self, file: &Rc<File>, size: u64) -> Result<(), Fault> {
        self.call(file, async move |file| {
            file.allocate(0..size, AllocateMode { zero: false, keep_size: false }).await
        })
        .await
    }

    async fn seek(&self, file: &Rc<File>, from: u64, for_data: bool) -> Result<Option<u64>, Fault> {
        let to = if for_data { Seek::Data } else { Seek::Hole };
        self.call(file, async move |file| match file.seek(from, to).await {
            Err(Error::Fs(larkfs_fs::Error::PastEnd)) => Ok(None),
            found => found.map(Some),
        })
        .await
    }

    async fn size(&self, file: &Rc<File>) -> Result<u64, Fault> {
        Ok(self.call(file, File::stat).await?.size)
    }

    async fn fsync(&self, file: &Rc<File>) -> Result<(), Fault> {
        self.call(file, File::fsync).await
    }

    async fn close(&self, file: Rc<File>) -> Result<(), Fault> {
        self.finish(Rc::into_inner(file).expect("its other calls have ended").close()).await
    }

    async fn lock(&self, file: &Rc<File>, kind: LockKind, wait: bool) -> Result<(), Fault> {
        file.lock(lock_family(kind), WHOLE_FILE, true, wait).await.map_err(fault)
    }

    async fn unlock(&self, file: &Rc<File>, kind: LockKind) -> Result<(), Fault> {
        self.call(file, async move |file| file.unlock(lock_family(kind), WHOLE_FILE).await).await
    }

    async fn grip(&self, file: &Rc<File>, range: Range<u64>, grip: Grip, wait: bool) -> Result<bool, Fault> {
        if grip == Grip::Free {
            return self
                .call(file, async |file| file.unlock(LockFamily::Fcntl, range).await.map(|()| true))
                .await;
        }
        match file.lock(LockFamily::Fcntl, range, grip == Grip::Exclusive, wait).await {
            Err(error) if !wait && error == Refusal::Locked.into() => Ok(false),
            outcome => outcome.map(|()| true).map_err(fault),
        }
    }

    async fn set_label(&self, file: &Rc<File>, label: Label, value: u64) -> Result<(), Fault> {
        let mtime = Some(Time::At(Timestamp { seconds: value as i64, nanos: 0 }));
        self.call(file, async move |file| match label {
            Label::Time => file.set_attr(AttrChange { mtime, ..AttrChange::default() }).await,
            Label::Extended => file.set_xattr(Label::XATTR.as_bytes(), &value.to_le_bytes()).await,
        })
        .await
    }

    async fn label(&self, file: &Rc<File>, label: Label) -> Result<u64, Fault> {
        if label == Label::Time {
            return Ok(self.call(file, File::stat).await?.mtime.seconds as u64);
        }
        let bytes = self.call(file, async |file| file.xattr(Label::XATTR.as_bytes()).await).await?;
        Ok(bytes.first_chunk().map_or(u64::MAX, |&bytes| u64::from_le_bytes(bytes)))
    }

    async fn stat(&self, path: &str) -> Result<u64, Fault> {
        Ok(self.on_paths([path], async |program, [path]| program.stat(&path).await).await?.size)
    }

    async fn list(&self, dir: &str) -> Result<Vec<String>, Fault> {
        self.on_paths([dir], async |program, [dir]| program.list(&dir).await).await
    }

    async fn mkdir(&self, path: &str) -> Result<(), Fault> {
        self.on_paths([path], async |program, [path]| program.mkdir(&path).await).await
    }

    async fn rmdir(&self, path: &str) -> Result<(), Fault> {
        self.on_paths([path], async |program, [path]| program.rmdir(&path).await).await
    }

    async fn link(&self, from: &str, to: &str) -> Result<(), Fault> {
        self.on_paths([from, to], async |program, [from, to]| program.link(&from, &to).await).await
    }

    async fn symlink(&self, target: &str, path: &str) -> Result<(), Fault> {
        self.on_paths([target, path], async |program, [target, path]| program.symlink(&target, &path).await)
            .await
    }

    async fn read_link(&self, path: &str) -> Result<String, Fault> {
        let target = self.on_paths([path], async |program, [path]| program.read_link(&path).await).await?;
        Ok(String::from_utf8_lossy(&target).into_owned())
    }

    async fn unlink(&self, path: &str) -> Result<(), Fault> {
        self.on_paths([path], async |program, [path]| program.unlink(&path).await).await
    }

    async fn rename(&self, from: &str, to: &str, replace: bool) -> Result<(), Fault> {
        let mode = if replace { RenameMode::Replace } else { RenameMode::NoReplace };
        self.on_paths([from, to], async move |program, [from, to]| program.rename(&from, &to, mode).await)
            .await
    }
}
