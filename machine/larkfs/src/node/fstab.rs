//! Refusing to start while the data directory's disk is not mounted.
//!
//! The node would store the cluster's data in the bare mount point, and the real disk would hide that data as soon as
//! it was mounted. Files that are there already prove nothing: they may be from before the machine had that disk.
//!
//! Not every disk is in `/etc/fstab`. So a node that has a configuration file keeps a table of its own beside that, with
//! the disk that it has run on. A new image wipes that table, and a disk that fails to mount does not.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};

use super::beside_config;

const FSTAB: &str = "/etc/fstab";
const MOUNTS: &str = "/proc/self/mounts";

pub fn ensure_disk_is_mounted(data: &Path, config: Option<&Path>) -> Result<()> {
    for table in [Some(FSTAB.into()), config.map(own_table)].into_iter().flatten() {
        if let (Ok(fstab), Ok(mounts)) = (read(&table), read(MOUNTS.as_ref()))
            && let Some(missing) = missing_mount(data, &fstab, &mounts)
        {
            let table = table.display();
            bail!(
                "the data directory is {}, and {table} lists a disk for {} that is not mounted: mount the disk, or \
                 take it out of {table} if it is gone for good",
                data.display(),
                missing.display()
            );
        }
    }
    Ok(())
}

/// Lists the disk of `data`, which is a canonical path, unless `config` is on it too.
pub fn remember_disk(data: &Path, config: &Path) -> io::Result<()> {
    let (mounts, table) = (read(MOUNTS.as_ref())?, own_table(config));
    let beside = std::path::absolute(config)?.parent().unwrap_or(config).canonicalize()?;
    let Some(disk) = disk_of(data, &mounts).filter(|path| !beside.starts_with(path)) else { return Ok(()) };
    let text = format!(
        "# larkfs does not start unless a disk is mounted here.\ndisk {}\n",
        disk.to_string_lossy().replace(' ', "\\040")
    );
    beside_config::write(&table, &text)
}

/// How many names the mount point of `data` has, which is a canonical path.
pub fn mount_depth(data: &Path) -> usize {
    let disk = read(MOUNTS.as_ref()).ok().and_then(|mounts| disk_of(data, &mounts));
    disk.map_or(0, |path| path.ancestors().skip(1).count())
}

/// How far the directory that is mounted there lies below the root of its file system. It is zero but for a bind mount.
pub fn source_depth(data: &Path) -> usize {
    let mounts = read("/proc/self/mountinfo".as_ref()).unwrap_or_default();
    let point_and_source = |line: &str| {
        let mut columns = line.split(' ').skip(3).map(|it| PathBuf::from(it.replace("\\040", " ")));
        let source = columns.next()?;
        Some((columns.next().filter(|point| data.starts_with(point))?, source))
    };
    // Of several on one mount point, the last is on top.
    let innermost = mounts.lines().filter_map(point_and_source).max_by(|a, b| a.0.cmp(&b.0));
    innermost.map_or(0, |(_, source)| source.ancestors().skip(1).count())
}

fn disk_of(data: &Path, mounts: &str) -> Option<PathBuf> {
    mount_points(mounts).filter(|path| data.starts_with(path)).max()
}

fn own_table(config: &Path) -> PathBuf {
    beside_config::path(config, "disk")
}

fn read(table: &Path) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(table)?).into_owned())
}

/// The mount points of `/etc/fstab` on which nothing is mounted.
pub fn absent_mounts() -> Vec<PathBuf> {
    match (read(FSTAB.as_ref()), read(MOUNTS.as_ref())) {
        (Ok(fstab), Ok(mounts)) => missing_mounts(&fstab, &mounts).collect(),
        _ => Vec::new(),
    }
}

/// A mount point at or above `data` that is in `fstab`, but not in `mounts`.
fn missing_mount(data: &Path, fstab: &str, mounts: &str) -> Option<PathBuf> {
    let data = resolve(data)?;
    missing_mounts(fstab, mounts).find(|path| data.starts_with(path))
}

fn missing_mounts(fstab: &str, mounts: &str) -> impl Iterator<Item = PathBuf> {
    // The root is always mounted, but in a `chroot` the kernel may not list it.
    let expected =
        mount_points(fstab).filter_map(|path| resolve(&path)).filter(|path| path.parent().is_some());
    expected.filter(|path| mount_points(mounts).all(|mounted| mounted != *path))
}

/// Follows the links in as much of `path` as exists. A data directory may be new, and a mount point may go with its disk.
fn resolve(path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    path.ancestors().find_map(|part| Some(part.canonicalize().ok()?.join(path.strip_prefix(part).ok()?)))
}

/// The second column of a table in the format of fstab(5).
fn mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    let entries = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let columns = entries.filter_map(|line| line.split_whitespace().nth(1));
    columns.map(|column| PathBuf::from(column.replace("\\040", " "))).filter(|path| path.is_absolute())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_listed_disk_above_the_data_directory_that_is_not_mounted_is_missed() {
        let scratch = tempfile::tempdir().unwrap();
        let root = scratch.path().canonicalize().unwrap();
        let (disk, link) = (root.join("big disk"), root.join("link"));
        fs::create_dir(&disk).unwrap();
        std::os::unix::fs::symlink(&disk, &link).unwrap();
        let entry = format!("UUID=1 {}/big\\040disk/ xfs nofail 0 2\n", root.display());
        let fstab = format!("/dev/sda1 / ext4 defaults 0 1\n/dev/sda2 none swap sw 0 0\n{entry}");

        for data in [disk.clone(), disk.join("larkfs/data"), link.join("data")] {
            assert_eq!(missing_mount(&data, &fstab, ""), Some(disk.clone()));
            assert_eq!(missing_mount(&data, &fstab, &entry), None);
            assert_eq!(missing_mount(&data, &format!("#{entry}"), ""), None);
        }
        assert_eq!(missing_mount(&root.join("big disk 2"), &fstab, ""), None);
        fs::remove_dir(&disk).unwrap();
        assert_eq!(missing_mount(&disk.join("data"), &fstab, ""), Some(disk));
    }
}
