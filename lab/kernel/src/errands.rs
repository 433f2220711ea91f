//! The node's notices, and the system calls that it makes on its own mount.

use std::cell::Cell;
use std::future::{pending, ready};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use larkfs_base::{Bytes, Ino, Instant};
use larkfs_fs::{Attr, Caller, Capability, Lineage, Name};
use larkfs_vfs::{
    Abilities, AttrChange, ErrandId, Fh, Finished, KeptPages, Kernel, KernelCopy, Lookup, OpenReply, Origin,
    Protections, RenameMode, SystemCall, UsedPages, Vnode,
};

use crate::files::File;
use crate::inodes::{Inode, RAISERS_MAX};
use crate::linux::{Linux, Thread};
use crate::names::Trust;
use crate::pages::{PAGE_BYTES, Page};
use crate::programs::rename;
use crate::stops::{LOCK_TAKERS, RAISERS, REFRESHERS, TOUCHERS};

const WAKING_TIME: Duration = Duration::from_micros(20);

fn copy_of(inode: &Inode) -> Option<KernelCopy> {
    let Attr { kind, size, mode, uid, gid, atime, .. } = inode.attr.get();
    Some(KernelCopy { is_directory: kind == larkfs_fs::Kind::Directory, size, mode, uid, gid, atime })
}

#[derive(Default)]
pub(crate) struct ErrandCounts {
    begun: Cell<u64>,
    /// Each that is under way has a clone.
    running: Rc<()>,
    most_running: Cell<usize>,
}

impl ErrandCounts {
    fn begin(&self) -> Rc<()> {
        self.begun.update(|count| count + 1);
        self.most_running.update(|most| most.max(Rc::strong_count(&self.running)));
        self.running.clone()
    }
}

struct Pipe(Vec<(u64, Rc<Page>)>);

impl KeptPages for Pipe {
    fn read(&self) -> Finished<Vec<(u64, Bytes)>> {
        ready(self.0.iter().map(|(at, page)| (*at, page.bytes(0..PAGE_BYTES))).collect()).boxed_local()
    }
}

impl Linux {
    pub fn errands(&self) -> u64 {
        self.errand_counts.begun.get()
    }

    /// Each would take a thread.
    pub fn most_errands_at_once(&self) -> usize {
        self.errand_counts.most_running.get()
    }

    /// Runs `call` on another thread.
    fn run<T: 'static>(
        &self,
        errand: ErrandId,
        call: impl AsyncFnOnce(&Thread) -> T + 'static,
    ) -> Finished<T> {
        let (thread, (sender, result)) =
            (self.thread(0, SystemCall::Other, Some(errand)), oneshot::channel());
        let running = self.errand_counts.begin();
        self.host.spawn(async move {
            let _running = running;
            thread.linux.host.sleep(WAKING_TIME).await;
            thread.may_be_preempted().await;
            if thread.is_killed() {
                return drop(sender.send(None));
            }
            let outcome = call(&thread).await;
            thread.may_be_preempted().await;
            drop(sender.send(Some(outcome)));
        });
        Box::pin(async {
            // The whole machine is being taken down.
            let Ok(outcome) = result.await else { return pending().await };
            outcome.expect("nobody waits for a dead node's errand")
        })
    }

    /// As [`Linux::run`], after `open_by_handle_at`.
    fn run_on<T: Default + 'static>(
        &self,
        errand: ErrandId,
        vnode: Vnode,
        call: impl AsyncFnOnce(&Thread, Rc<Inode>) -> T + 'static,
    ) -> Finished<T> {
        self.run(errand, async move |thread| match thread.reach(vnode).await {
            Some(inode) => call(thread, inode).await,
            None => T::default(),
        })
    }

    /// The same for a call that needs the file open for reading, and so passes its gate.
    fn run_on_open<T: Default + 'static>(
        &self,
        vnode: Vnode,
        call: impl AsyncFnOnce(&Thread, &Rc<Inode>) -> T + 'static,
    ) -> Finished<T> {
        self.run_on(ErrandId::OTHER, vnode, async |thread, inode| {
            match thread.check_access(&inode, 0).await {
                Ok(()) => call(thread, &inode).await,
                Err(_) => T::default(),
            }
        })
    }

    fn open_by_handle(&self, vnode: Vnode) -> Option<Rc<Inode>> {
        let inode = self.inode(vnode)?;
        inode.latest_name().inspect(|name| name.valid_until.set(Instant::default()));
        Some(inode)
    }
}

impl Thread {
    async fn reach(&self, vnode: Vnode) -> Option<Rc<Inode>> {
        if !self.linux.lacks_privilege.get() {
            return self.linux.open_by_handle(vnode);
        }
        let (asked_at, name) = (self.linux.attr_version.get(), vnode.0.to_string());
        match self.ask(async |vfs, origin| vfs.lookup(origin, Vnode::SIDE_DOOR, name.as_bytes()).await).await
        {
            Ok(Lookup::Found(entry)) => Some(self.take_entry(entry, Some(asked_at)).await),
            _ => None,
        }
    }
}

impl Kernel for Linux {
    fn abilities(&self) -> Abilities {
        Abilities {
            opens_by_handle: !self.lacks_privilege.get(),
            maps_direct_files: self.settings.is_recent,
            advances_direct_files: !self.keeps_positions.get(),
            copies_write_backs: !self.settings.is_recent,
        }
    }

    fn expire(&self, vnode: Vnode) -> bool {
        let Some(inode) = self.inode(vnode) else { return false };
        self.void_answers(&inode);
        inode.valid_until.set(Instant::default());
        true
    }

    fn drop_pages(&self, vnode: Vnode, bytes: Range<u64>) -> Finished {
        self.run(ErrandId::OTHER, async move |thread| {
            if !thread.linux.drop_delay.get().is_zero() {
                thread.linux.host.sleep(thread.linux.drop_delay.get()).await;
            }
            if let Some(inode) = thread.linux.inode(vnode) {
                thread.linux.expire(vnode);
                thread.drop_pages(&inode, bytes).await;
            }
        })
    }

    fn raise_size(&self, vnode: Vnode, size: u64) -> Finished {
        self.run(ErrandId::OTHER, async move |thread| {
            thread.linux.stops.take_step(RAISERS).await;
            if let Some(inode) = thread.linux.inode(vnode) {
                let _thread = inode.raisers.take(1).await;
                if inode.size() < size {
                    thread.linux.note_written(&inode, size);
                }
                inode.pages.lock((size - 1) / PAGE_BYTES).await;
            }
        })
    }

    fn can_raise_size(&self, vnode: Vnode) -> bool {
        self.inode(vnode).is_none_or(|it| it.raisers.in_use() < RAISERS_MAX)
    }

    fn evict(&self, vnode: Vnode, bytes: Range<u64>) -> Finished<bool> {
        self.run_on_open(vnode, async move |_, inode| {
            inode.pages.evict(bytes.start.div_ceil(PAGE_BYTES)..bytes.end / PAGE_BYTES);
            inode.pages.get(bytes.start / PAGE_BYTES).is_none_or(|page| !page.is_filled.get())
        })
    }

    fn evict_unused(&self, vnode: Vnode) -> Finished<Option<UsedPages>> {
        self.run_on_open(vnode, async move |thread, inode| {
            inode.pages.evict(0..u64::MAX);
            let filled = inode.pages.ranges(true);
            let (starts, ends) = (filled.iter().map(|it| it.end), filled.iter().map(|it| it.start));
            let rest =
                [0].into_iter().chain(starts).zip(ends.chain([u64::MAX])).map(|(start, end)| start..end);
            let perhaps_unfilled = match thread.linux.settings.is_recent {
                true => inode.pages.ranges(false),
                false => rest.filter(|it| !it.is_empty()).collect(),
            };
            Some(UsedPages { filled, perhaps_unfilled })
        })
    }

    fn checksums(&self, vnode: Vnode, bytes: Vec<Range<u64>>) -> Finished<Option<Vec<(u64, u32)>>> {
        self.run_on_open(vnode, async move |_, inode| {
            let checksum = |offset| {
                let page = inode.pages.get(offset / PAGE_BYTES).filter(|it| it.is_filled.get())?;
                Some((offset, crc_fast::crc32_iscsi(&page.bytes(0..PAGE_BYTES))))
            };
            Some(
                bytes
                    .into_iter()
                    .flat_map(|it| it.step_by(PAGE_BYTES as usize))
                    .filter_map(checksum)
                    .collect(),
            )
        })
    }

    fn load_page(&self, vnode: Vnode, offset: u64) -> Finished<Option<Bytes>> {
        self.run_on_open(vnode, async move |thread, inode| {
            let reply = OpenReply { fh: Fh::OF_ERRANDS, direct_io: false, keep_cache: true, no_flush: true };
            let file = File::new(thread, inode.clone(), Default::default(), reply);
            file.send(offset, PAGE_BYTES as usize).await.ok().map(Bytes::from)
        })
    }

    fn has_page(&self, vnode: Vnode, offset: u64) -> Finished<bool> {
        self.run_on_open(vnode, async move |_, inode| {
            inode.pages.get(offset / PAGE_BYTES).is_some_and(|page| page.is_filled.get())
        })
    }

    fn is_page_held(&self, vnode: Vnode, offset: u64) -> Finished<bool> {
        self.run_on_open(vnode, async move |_, inode| {
            inode
                .pages
                .get(offset / PAGE_BYTES)
                .is_some_and(|page| page.is_filled.get() && Rc::strong_count(&page) > 2)
        })
    }

    fn expire_names(&self, vnodes: Vec<Vnode>) -> Finished {
        self.run(ErrandId::OTHER, async move |thread| {
            vnodes.into_iter().for_each(|vnode| drop(thread.linux.open_by_handle(vnode)))
        })
    }

    fn peek(&self, vnode: Vnode) -> Finished<Option<KernelCopy>> {
        self.run_on(ErrandId::OTHER, vnode, async |_, inode| copy_of(&inode))
    }

    fn refresh(&self, errand: ErrandId, vnode: Vnode) -> Finished<Option<KernelCopy>> {
        self.run_on(errand, vnode, async |thread, inode| {
            thread.linux.stops.take_step(REFRESHERS).await;
            let overtaken = &thread.linux.refreshes_to_overtake;
            if overtaken.replace(overtaken.get().saturating_sub(1)) > 0 {
                _ = thread.inquire(async |vfs, origin| vfs.getattr(origin, inode.vnode, None).await).await;
            } else {
                let _may_be_refused = thread.refresh(&inode, None).await;
            }
            copy_of(&inode)
        })
    }

    fn touch(&self, errand: ErrandId, vnode: Vnode) -> Finished {
        self.run_on(errand, vnode, async |thread, inode| {
            thread.linux.stops.take_step(TOUCHERS).await;
            _ = thread.set_attr(&inode, AttrChange::default()).await
        })
    }

    fn walk(&self, errand: ErrandId, dir: Vnode, path: &[Name]) -> Finished<bool> {
        let path = path.to_vec();
        self.run_on(errand, dir, async move |thread, dir| {
            thread.walk(dir, &path, Trust::Timeouts).await.is_ok()
        })
    }

    fn parent_of(&self, dir: Vnode) -> Finished<Option<Vnode>> {
        self.run_on(ErrandId::OTHER, dir, async |thread, dir| {
            thread.enter(&dir).await.ok()?;
            Some(dir.latest_name()?.parent()?.vnode)
        })
    }

    fn rename(
        &self,
        errand: ErrandId,
        (dir, name): (Vnode, Name),
        (new_dir, new_name): (Vnode, Name),
    ) -> Finished {
        self.run_on(errand, dir, async move |thread, dir| {
            if let Some(new_dir) = thread.linux.open_by_handle(new_dir) {
                _ = rename(thread, (dir, name), (new_dir, new_name), RenameMode::Replace, Trust::Timeouts)
                    .await;
            }
        })
    }

    fn fsync(&self, vnode: Vnode) -> Finished {
        let synced = self.run_on_open(vnode, async |thread, inode| {
            thread.linux.stops.take_step(LOCK_TAKERS).await;
            _ = thread.fsync(inode, Fh::OF_ERRANDS).await
        });
        if self.emptied_for.get() == Some(self.deaths.get()) { ready(()).boxed_local() } else { synced }
    }

    fn write_pages(&self, vnode: Vnode, bytes: Range<u64>, waits: bool) -> Finished<bool> {
        self.run_on_open(vnode, async move |thread, inode| {
            let written = thread.begin_write_back(inode, bytes.clone()).await;
            if waits {
                written.await;
                inode.pages.follow_write_backs(bytes).await;
            }
            true
        })
    }

    fn await_copies(&self, vnode: Vnode) -> Finished<bool> {
        self.run_on_open(vnode, async |thread, inode| {
            thread.await_copies_in(inode, &(0..inode.size())).await;
            true
        })
    }

    fn write_page(&self, errand: ErrandId, vnode: Vnode, offset: u64) -> Finished<bool> {
        self.run_on(errand, vnode, async move |thread, inode| {
            let at_locks = &thread.linux.errands_at_locks;
            at_locks.borrow_mut().push(errand);
            let written = thread.begin_write_back(&inode, offset..offset + 1).await;
            at_locks.borrow_mut().retain(|&it| it != errand);
            if thread.linux.settings.is_recent {
                written.await;
            }
            true
        })
    }

    fn catch_up(&self) -> Finished {
        self.run(ErrandId::OTHER, async |thread| _ = thread.ask(async |_, _| Ok(())).await)
    }

    fn await_replies(&self) -> Finished {
        ready(()).boxed_local()
    }

    fn let_run(&self, threads: Vec<u32>) -> Finished {
        let (stops, hurried) = (self.stops.clone(), self.hurry(threads.clone()));
        async move {
            hurried.await;
            stops.lifted_from(&threads).await
        }
        .boxed_local()
    }

    /// Only a thread that has a page is told apart from one that sleeps.
    fn let_users_run(&self, vnode: Vnode, _: Duration) -> Finished {
        self.let_run(self.page_holders.borrow().iter().filter(|it| it.0 == vnode).map(|it| it.1).collect())
    }

    fn hurry(&self, threads: Vec<u32>) -> Finished {
        self.run(ErrandId::OTHER, async |Thread { linux, .. }| {
            linux.hurried.borrow_mut().extend(threads);
            linux.hurry_began.notify();
            linux.host.sleep(WAKING_TIME).await;
            linux.hurried.take();
        })
    }

    fn caller(&self, Origin { uid, gid, .. }: Origin) -> Caller {
        use Capability::{Chown, DacOverride, Fowner, Fsetid, Setfcap};
        let capabilities =
            if uid == 0 { vec![Chown, DacOverride, Fowner, Fsetid, Setfcap] } else { Vec::new() };
        Caller { uid, groups: vec![gid], capabilities, ..Caller::default() }
    }

    fn is_administrator(&self, origin: Origin) -> bool {
        origin.uid == 0
    }

    fn system_call(&self, origin: Origin) -> Finished<SystemCall> {
        ready(self.system_calls.borrow().get(&origin.thread).copied().unwrap_or(SystemCall::UNSEEN))
            .boxed_local()
    }

    fn keep_pages(&self, vnode: Vnode, offsets: Vec<u64>) -> Finished<Option<Rc<dyn KeptPages>>> {
        self.run_on_open(vnode, async move |_, inode| {
            let take =
                |&at: &u64| Some((at, inode.pages.get(at / PAGE_BYTES).filter(|it| it.is_filled.get())?));
            Some(Rc::new(Pipe(offsets.iter().rev().map_while(take).collect())) as _)
        })
    }

    fn submitted_writes(&self, _: Origin) -> Finished<Vec<Option<bool>>> {
        Box::pin(async { Vec::new() })
    }

    fn write_length(&self, origin: Origin) -> Finished<Option<u64>> {
        ready(self.write_lengths.borrow().get(&origin.thread).copied()).boxed_local()
    }

    fn process_of(&self, thread: u32) -> Option<u32> {
        let process = self.processes.borrow().get(&thread).copied().unwrap_or(thread);
        (!self.ended_errands.borrow().contains(&thread)).then_some(process)
    }

    /// A program that is in no call may as well have exited.
    fn has_ended(&self, thread: u32) -> bool {
        !self.system_calls.borrow().contains_key(&thread)
    }

    /// No program is sent signals.
    fn is_killed(&self, _: u32) -> bool {
        false
    }

    /// Each thread is a process with no parent, and its descriptors cannot be seen.
    fn lineage(&self, thread: u32, _: Vec<Ino>) -> Finished<Option<Lineage>> {
        self.errand_counts.begin();
        ready(Some(Lineage { processes: vec![thread], ..Lineage::default() })).boxed_local()
    }

    /// No thread inherits a mapping.
    fn mapped_by(&self, _: Vec<u32>, _: Vec<Ino>) -> Finished<Vec<Ino>> {
        ready(Vec::new()).boxed_local()
    }

    /// No descriptor is ever sent.
    fn storable_by_family(&self, _: u32) -> Finished<Option<Vec<Ino>>> {
        ready(Some(Vec::new())).boxed_local()
    }

    /// No thread has one but the root.
    fn working_directories(&self) -> Finished<Vec<Ino>> {
        ready(Vec::new()).boxed_local()
    }

    fn claim_of(&self, origin: Origin) -> Finished<Option<[(Vnode, Name); 2]>> {
        ready(self.claims.borrow().get(&origin.thread).cloned()).boxed_local()
    }

    fn awaits_lock(&self, errand: ErrandId) -> bool {
        self.errands_at_locks.borrow().contains(&errand)
    }

    fn protections(&self) -> Protections {
        Protections::default()
    }

    fn account(&self, uid: u32) -> u32 {
        uid
    }
}
