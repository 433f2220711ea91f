//! Locks whose programs outlive the node's process.
//!
//! After a restart such a program still believes that it holds its lock, and it can open files on the new mount. So each
//! locked file has a note outside the process, and the next process counts those locks as lost for as long as anybody
//! has the file open on the old mount. The notes need not survive a boot, which ends the programs too. They are kept in
//! memory, under `/run`, so that a lock never waits for a disk.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, io};

use larkfs_base::Ino;
use larkfs_client::{Client, Lock, LockFamily, LockOwner};
use larkfs_host::{Host, Lane};

use crate::holders::{MountName, all_processes, device_behind, open_among};

/// An owner with more is noted as holding the whole file.
const LOCKS_PER_OWNER_MAX: usize = 16;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// For each file that is still open on an old mount, one process that has it open.
type Keepers = BTreeMap<Ino, u32>;

/// What tells this node's earlier mounts from those of other clusters, whose files have the same numbers.
#[derive(Clone)]
struct OldMounts {
    present: MountName,
    devices: BTreeSet<String>,
}

/// The notes of one mount point. Each has a line of the devices on which its locks may be held, and a line for each lock.
pub(crate) struct LockNotes {
    /// Shared with this user's other nodes.
    dir: PathBuf,
    /// Each note's name is this, followed by the number of its file.
    prefix: String,
    pub mount: MountName,
    old: OldMounts,
    /// Of the files that earlier processes have noted.
    keepers: Keepers,
}

impl LockNotes {
    /// May look at every process, so the node's lock must not be held.
    pub fn open(mount_point: &Path) -> io::Result<LockNotes> {
        let user = rustix::process::geteuid();
        let preferred = match user.is_root() {
            true => Some(PathBuf::from("/run")),
            false => env::var_os("XDG_RUNTIME_DIR").map(PathBuf::from),
        };
        let mut dirs = preferred.map(|it| it.join("larkfs-locks")).into_iter().collect::<Vec<_>>();
        dirs.push(format!("/dev/shm/larkfs-locks-{}", user.as_raw()).into());
        let is_own = |dir: &PathBuf| {
            let _it_may_exist = DirBuilder::new().mode(0o700).create(dir);
            fs::symlink_metadata(dir)
                .is_ok_and(|it| it.is_dir() && it.uid() == user.as_raw() && it.mode() & 0o022 == 0)
        };
        let unusable = io::Error::other(format!("none of {dirs:?} can be made a private directory"));
        let dir = dirs.into_iter().find(is_own).ok_or(unusable)?;
        // FNV-1a, which unlike the standard library's hash is the same in every release.
        let path = mount_point.as_os_str().as_bytes().iter();
        let hash = path.fold(0xcbf2_9ce4_8422_2325_u64, |hash, &byte| {
            (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
        });
        let mount = MountName::at(mount_point).unwrap_or_default();
        let old = OldMounts { present: mount.clone(), devices: BTreeSet::new() };
        let mut notes =
            LockNotes { dir, prefix: format!("{hash:016x}-"), mount, old, keepers: Keepers::new() };
        let found = notes.read_all();
        let devices = found.values().flat_map(|text| text.lines().next().unwrap_or_default().split(' '));
        notes.old.devices = devices.map(str::to_owned).collect();
        notes.keepers = find_keepers(found.into_keys().collect(), &notes.old);
        if notes.keepers.is_empty() {
            notes.old.devices.clear();
        }
        Ok(notes)
    }

    fn path(&self, suffix: impl std::fmt::Display) -> PathBuf {
        self.dir.join(format!("{}{suffix}", self.prefix))
    }

    /// Replaces the file's note.
    pub fn write(&self, ino: Ino, locks: &mut dyn Iterator<Item = &Lock>) {
        let (locks, mut text) = (Vec::from_iter(locks), self.mount.device.clone());
        self.old.devices.iter().for_each(|device| text += &format!(" {device}"));
        text.push('\n');
        for own in locks.chunk_by(|one, next| one.owner == next.owner) {
            let whole = Lock { range: 0..u64::MAX, exclusive: true, ..own[0].clone() };
            let whole = [&whole];
            for Lock { owner, range, exclusive, pid } in
                if own.len() > LOCKS_PER_OWNER_MAX { &whole } else { own }
            {
                let (is_flock, exclusive) =
                    (u8::from(owner.family == LockFamily::Flock), u8::from(*exclusive));
                text += &format!("{is_flock} {} {} {} {exclusive} {pid}\n", owner.id, range.start, range.end);
            }
        }
        if locks.is_empty() {
            let _there_may_be_none = fs::remove_file(self.path(ino.0));
        } else if let Err(error) =
            fs::write(self.path("new"), text).and_then(|()| fs::rename(self.path("new"), self.path(ino.0)))
        {
            tracing::warn!(%error, %ino, "cannot note a lock in {}, so a restart would forget it", self.dir.display());
        }
    }

    fn read_all(&self) -> BTreeMap<Ino, String> {
        let note = |entry: fs::DirEntry| {
            let ino = Ino(entry.file_name().to_str()?.strip_prefix(&self.prefix)?.parse().ok()?);
            Some((ino, fs::read_to_string(entry.path()).ok()?))
        };
        fs::read_dir(&self.dir).into_iter().flatten().flatten().filter_map(note).collect()
    }

    /// Counts the locks that earlier processes have noted as lost, until their files are closed. It must be called before
    /// the first request is served.
    pub fn inherit(&self, host: &Host, client: &Client) {
        let (kept, closed): (Vec<_>, Vec<_>) =
            self.read_all().into_iter().partition(|(ino, _)| self.keepers.contains_key(ino));
        for (ino, process) in &self.keepers {
            tracing::warn!(%ino, process, "a lock from before the restart stays in the way until this process closes its file");
        }
        closed.into_iter().for_each(|(ino, _)| self.write(ino, &mut std::iter::empty()));
        let mut lost: BTreeMap<_, _> = kept
            .into_iter()
            .map(|(ino, text)| {
                (ino, client.inherit_lost_locks(ino, text.lines().skip(1).filter_map(parse).collect()))
            })
            .collect();
        let (mut keepers, old, clock) = (self.keepers.clone(), self.old.clone(), host.clone());
        host.spawn(async move {
            while !lost.is_empty() {
                clock.sleep(LOOK_INTERVAL).await;
                let old = old.clone();
                keepers = clock.blocking(Lane::Compute, move || look_again(keepers, &old)).await;
                lost.retain(|ino, _| keepers.contains_key(ino));
            }
        });
    }
}

fn open_on_old_mounts(process: u32, files: &BTreeSet<Ino>, old: &OldMounts) -> BTreeSet<Ino> {
    let is_old = |mount: Option<MountName>, descriptor: &_| match mount {
        Some(mount) => mount.is_of_same_node(&old.present) && mount != old.present,
        None => device_behind(process, descriptor).is_none_or(|device| old.devices.contains(&device)),
    };
    open_among(process, files, usize::MAX, is_old).unwrap_or_else(|| files.clone())
}

/// It searches twice, since a process may hand a descriptor to a child and end in the middle of a search.
fn find_keepers(mut files: BTreeSet<Ino>, old: &OldMounts) -> Keepers {
    let mut keepers = Keepers::new();
    for process in (0..2).flat_map(|_| all_processes()) {
        if files.is_empty() {
            break;
        }
        for ino in open_on_old_mounts(process, &files, old) {
            files.remove(&ino);
            keepers.insert(ino, process);
        }
    }
    keepers
}

fn look_again(mut keepers: Keepers, old: &OldMounts) -> Keepers {
    let (files, processes) =
        (keepers.keys().copied().collect(), BTreeSet::from_iter(keepers.values().copied()));
    let open: BTreeMap<_, _> =
        processes.into_iter().map(|it| (it, open_on_old_mounts(it, &files, old))).collect();
    let closed =
        keepers.extract_if(.., |ino, process| !open[process].contains(ino)).map(|(ino, _)| ino).collect();
    keepers.extend(find_keepers(closed, old));
    keepers
}

fn parse(line: &str) -> Option<Lock> {
    let numbers: Vec<u64> = line.split(' ').map(|word| word.parse().ok()).collect::<Option<_>>()?;
    let [is_flock, id, start, end, exclusive, pid] = numbers[..] else { return None };
    let family = if is_flock == 1 { LockFamily::Flock } else { LockFamily::Fcntl };
    let (owner, pid) = (LockOwner { family, id }, pid.try_into().ok()?);
    (start < end).then_some(Lock { owner, range: start..end, exclusive: exclusive == 1, pid })
}
