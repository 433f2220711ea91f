//! `larkfs import`.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use larkfs_meta::Kind;
use pollster::block_on;

use super::restore::Located;
use super::{Exit, printable, progress_bar};
use crate::import::{self, Options, Summary};
use crate::units::{counted, size};

pub fn run(source: &Path, dest: &Path, options: &Options, json: bool) -> Result<Exit> {
    ensure!(rustix::process::geteuid().is_root(), "only root can import, since files keep their owners");
    let source = source.canonicalize().with_context(|| format!("cannot find {}", printable(source)))?;
    ensure!(source.is_dir(), "{} is not a directory", printable(&source));
    // Before anything is made, in case it is not on a larkfs mount.
    block_on(Located::find(&dest.join(""), json))?;
    match std::fs::create_dir(dest) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => made.with_context(|| format!("cannot make {}", printable(dest)))?,
    }
    let dest = dest.canonicalize().with_context(|| format!("cannot find {}", printable(dest)))?;
    ensure!(
        !source.starts_with(&dest) && !dest.starts_with(&source),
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
