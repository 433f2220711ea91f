//! The data directory, the disk under it, and the mount point.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use larkfs_host::disk::FRAGMENTS;
use larkfs_mount::{MountError, table};
use larkfs_node::Role;
use larkfs_runtime::is_copied_on_write;
use larkfs_runtime::{DataDirectory, DirectoryError};

use super::{Findings, Grade};
use crate::options::NodeOptions;
use crate::units::size;

const SYNCS: usize = 9;
/// A save waits for two syncs in a row, and a hard disk takes about this long for each.
const SYNC_TIME_MAX: Duration = Duration::from_millis(20);

/// Who has the data directory.
pub enum Tenancy {
    Node,
    Doctor(DataDirectory),
    Unusable,
}

pub(super) fn check(options: &NodeOptions, findings: &mut Findings) -> Tenancy {
    // To enter it would make the directory, where its disk belongs.
    let entered = if findings.has_failed("data") { None } else { findings.require("data", enter(options)) };
    let tenancy = entered.unwrap_or(Tenancy::Unusable);
    let shown = options.data.display();
    match &tenancy {
        Tenancy::Node => findings.add(Grade::Ok, "data", format!("a node is running in {shown}")),
        Tenancy::Doctor(_) => findings.add(Grade::Ok, "data", format!("a node could start in {shown}")),
        Tenancy::Unusable => {}
    }
    if !matches!(tenancy, Tenancy::Unusable) {
        let checked = check_disk(options, findings).with_context(|| format!("cannot write in {shown}"));
        findings.require("disk", checked);
    }
    let checked = check_mount_point(options, findings);
    findings.require("mount", checked);
    tenancy
}

fn enter(options: &NodeOptions) -> Result<Tenancy> {
    let disk = match DataDirectory::open(&options.data) {
        Err(DirectoryError::InUse) => return Ok(Tenancy::Node),
        opened => {
            opened.with_context(|| format!("cannot use the data directory {}", options.data.display()))?
        }
    };
    larkfs_upgrade::check_format(&disk)?;
    larkfs_upgrade::check_identity(&disk)?;
    Ok(Tenancy::Doctor(disk))
}

fn check_disk(options: &NodeOptions, findings: &mut Findings) -> Result<()> {
    let (disk, sync_time) = (rustix::fs::statfs(&options.data)?, time_syncs(&options.data)?);
    let [total_bytes, free_bytes] =
        [disk.f_blocks, disk.f_bavail].map(|blocks| blocks * disk.f_frsize as u64);
    let unfit = match disk.f_type {
        _ if options.role == Role::Cache => None,
        libc::TMPFS_MAGIC => Some("is in memory, and loses all at a reboot"),
        libc::NFS_SUPER_MAGIC | libc::FUSE_SUPER_MAGIC => {
            Some("is not on a local disk, and may fail with others")
        }
        _ if sync_time > SYNC_TIME_MAX => Some("is slow to sync, which slows everybody's saves"),
        _ => None,
    };
    let facts =
        format!("{} of {} are free, and a sync takes {sync_time:.1?}", size(free_bytes), size(total_bytes));
    match unfit {
        Some(why) => findings.add(
            Grade::Warning,
            "disk",
            format!("{facts}. It {why}: move --data, or use --role cache"),
        ),
        None => findings.add(Grade::Ok, "disk", facts),
    }
    if std::fs::File::open(options.data.join(FRAGMENTS))
        .and_then(|it| is_copied_on_write(&it))
        .unwrap_or(false)
    {
        let text = "btrfs copies this node's files on write, so it may not start once the disk is full. To end that, \
                    drain the node, and start it with an empty directory";
        findings.add(Grade::Warning, "disk", text);
    }
    let (capacity_bytes, held_bytes) = (options.capacity_on(total_bytes), held_bytes(&options.data)?);
    if options.role == Role::Store && capacity_bytes > held_bytes + free_bytes {
        let (capacity, room) = (size(capacity_bytes), size(held_bytes + free_bytes));
        let text = format!(
            "the capacity is {capacity}, but other files leave only {room}: lower --capacity, or make room"
        );
        findings.add(Grade::Warning, "disk", text);
    }
    Ok(())
}

/// The median, for a small write to a file that has no name.
fn time_syncs(dir: &Path) -> Result<Duration> {
    let (file, mut times) = (tempfile::tempfile_in(dir)?, [Duration::ZERO; SYNCS]);
    for time in &mut times {
        let began = Instant::now();
        file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_data())?;
        *time = began.elapsed();
    }
    times.sort();
    Ok(times[SYNCS / 2])
}

fn held_bytes(dir: &Path) -> Result<u64> {
    Ok(std::fs::read_dir(dir)?.flatten().flat_map(|entry| entry.metadata()).map(|it| it.blocks() * 512).sum())
}

/// It never touches a mount, which may be waiting for its cluster.
fn check_mount_point(options: &NodeOptions, findings: &mut Findings) -> Result<()> {
    let dir: std::path::PathBuf = std::path::absolute(&options.mount)?.components().collect();
    let shown = dir.display();
    ensure!(!std::path::absolute(&options.data)?.starts_with(&dir), MountError::HidesData);
    let advice = format!("run `larkfs protect-mount-point --mount {shown}`");
    match table::at(&dir)?.next() {
        Some(top) if top.is_larkfs() => {
            findings.add(Grade::Ok, "mount", format!("larkfs is mounted on {shown}"))
        }
        top if !top.as_ref().is_some_and(table::Entry::is_cover) && !dir.is_dir() => {
            return Err(anyhow!("{shown} is no directory: {advice}"));
        }
        _ if tempfile::tempfile_in(&dir).is_ok() => findings.add(
            Grade::Warning,
            "mount",
            format!("while no node runs, saves in {shown} go to the local disk: {advice}"),
        ),
        _ => findings.add(Grade::Ok, "mount", format!("{shown} refuses saves until larkfs is mounted")),
    }
    Ok(())
}
