//! `larkfs import`.

use std::fs::{self, DirBuilder};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use larkfs_meta::Kind;
use larkfs_mount::table as mount_table;
use pollster::block_on;

use super::restore::Located;
use super::{Exit, printable, progress_bar};
use crate::import::{self, Options, Summary};
use crate::node::fstab;
use crate::units::{counted, size};

pub fn run(
    source: &Path,
    dest: &Path,
    options: &Options,
    is_absence_meant: bool,
    json: bool,
) -> Result<Exit> {
    ensure!(rustix::process::geteuid().is_root(), "only root can import, since files keep their owners");
    let source = source.canonicalize().with_context(|| format!("cannot find {}", printable(source)))?;
    ensure!(source.is_dir(), "{} is not a directory", printable(&source));
    // Before anything is made, in case it is not on a larkfs mount.
    block_on(Located::find(&dest.join(""), json))?;
    if options.deletes && !is_absence_meant {
        ensure_is_there(&source, dest)?;
    }
    // It is closed until it has the source's rights.
    match DirBuilder::new().mode(0o700).create(dest) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => made.with_context(|| format!("cannot make {}", printable(dest)))?,
    }
    let dest = dest.canonicalize().with_context(|| format!("cannot find {}", printable(dest)))?;
    ensure!(
        !overlap(&source, &dest) && !overlap_by_mounts(&source, &dest)?,
        "one of the two directories is inside the other"
    );
    let (Located { via, .. }, top) = block_on(Located::find_existing(&dest, json))?;
    ensure!(top.kind == Kind::Directory, "{} is not a directory", printable(&dest));
    let summary = import::run(&source, &dest, top.ino, options, progress_bar(0, "{msg}, {percent}%"));
    let summary = summary.context("the import has stopped, and the same command resumes it")?;
    via.print(&summary, describe)?;
    Ok(match summary {
        Summary { failure_count: 1.., .. } => Exit::Critical,
        Summary { extra_names: 1.., .. } | Summary { has_foreign_acls: true, .. } => Exit::Warning,
        _ => Exit::Ok,
    })
}

fn overlap(one: &Path, other: &Path) -> bool {
    one.starts_with(other) || other.starts_with(one)
}

/// A bind mount, at the source or below it, can show a part of the destination's file system under another path.
fn overlap_by_mounts(source: &Path, dest: &Path) -> Result<bool> {
    let mounts = mount_table::read()?;
    let mount_of = |path: &Path| {
        mounts.iter().rev().filter(|it| path.starts_with(&it.dir)).max_by_key(|it| it.dir.as_os_str().len())
    };
    let inside = |path: &Path| {
        mount_of(path).and_then(|it| Some((it.device, it.root.join(path.strip_prefix(&it.dir).ok()?))))
    };
    let Some((device, dest)) = inside(dest) else { return Ok(false) };
    let below = mounts.iter().map(|it| &*it.dir).filter(|it| it.starts_with(source));
    Ok(below.chain([source]).filter_map(inside).any(|(of, path)| of == device && overlap(&path, &dest)))
}

/// A mirror of a bare mount point, or of a new disk, would be empty.
fn ensure_is_there(source: &Path, dest: &Path) -> Result<()> {
    const ADVICE: &str = "mount it, or add --even-if-empty if that is meant";
    let has_names = |dir: &Path| {
        let is_own =
            |it: &fs::DirEntry| ["lost+found", ".snapshot"].iter().any(|name| it.file_name() == *name);
        fs::read_dir(dir).map(|mut all| all.any(|it| !it.as_ref().is_ok_and(is_own)))
    };
    let would_lose = |below: &Path| has_names(&dest.join(below)).unwrap_or(false);
    for point in fstab::absent_mounts() {
        let below = if source.starts_with(&point) { Ok("".as_ref()) } else { point.strip_prefix(source) };
        if below.is_ok_and(would_lose) {
            bail!(
                "/etc/fstab lists {}, which is not mounted, so --delete would remove the copy of it: {ADVICE}",
                printable(&point)
            );
        }
    }
    ensure!(
        has_names(source).with_context(|| format!("cannot list {}", printable(source)))?
            || !would_lose("".as_ref()),
        "{} is empty, so --delete would remove all that {} has: {ADVICE}",
        printable(source),
        printable(dest)
    );
    Ok(())
}

fn describe(summary: &Summary) -> String {
    let &Summary { attributes_set, unchanged, removed, extra_names, failure_count, .. } = summary;
    let (files, bytes) = (counted(summary.names_copied, "file"), size(summary.bytes_copied));
    let lines = [
        Some(format!(
            "copied {files} with {bytes}, set the attributes of {attributes_set}, removed {removed}, and left {unchanged} unchanged"
        )),
        (extra_names > 0).then(|| {
            format!("the source lacks {}, which --delete would remove", counted(extra_names, "name"))
        }),
        summary.has_foreign_acls.then(|| "some ACLs were left out, since they are not those of POSIX".into()),
        (failure_count > 0).then(|| {
            format!("{} may differ from the source: run this again", counted(failure_count, "name"))
        }),
    ];
    Vec::from_iter(lines.into_iter().flatten()).join("\n")
}
