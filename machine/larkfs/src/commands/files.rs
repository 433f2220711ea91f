//! `larkfs where` and `warm`. A file's inode number on the mount is its number in the cluster.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use larkfs_base::Ino;
use larkfs_operator::{Location, Warmed};
use serde::Serialize;
use walkdir::WalkDir;

use super::{Via, printable, progress_bar, table, word};
use crate::control::Request;
use crate::units::{counted, size};

#[derive(Default, Serialize)]
struct Warming {
    files: usize,
    bytes: u64,
    /// The fewest that any part reached.
    nodes: usize,
}

pub fn locate(path: PathBuf, json: bool) -> Result<()> {
    let (via, path) = via_path(path, json)?;
    let number = path.metadata()?.ino();
    let location: Location = via.ask(Request::Locate(Ino::from_number(number)))?;
    via.print(&location, |location| {
        let cached: Vec<_> =
            location.cached.iter().map(|it| format!("{}: {}", it.node, size(it.bytes))).collect();
        let stripes = location.stripes.iter().map(|stripe| {
            let (data, parity) = stripe.nodes.split_at(stripe.data_fragments.min(stripe.nodes.len()));
            let bytes = size(stripe.bytes.into());
            [
                stripe.offset.to_string(),
                bytes,
                stripe.segment.clone(),
                data.join(" "),
                parity.join(" "),
                word(stripe.condition),
            ]
        });
        let mut lines = vec![
            format!("inode     {}, {}", location.ino, size(location.size)),
            format!("manager   {}, of shard {}", location.manager, location.shard),
            format!("replicas  {}", location.replicas.join(", ")),
            format!("cached    {}", if cached.is_empty() { "nowhere".into() } else { cached.join(", ") }),
            match location.stripes.len() {
                0 => "stripes   none: all of it is kept by the replicas".into(),
                _ => format!(
                    "\n{}",
                    table(["OFFSET", "SIZE", "SEGMENT", "DATA", "PARITY", "CONDITION"], stripes)
                ),
            },
        ];
        lines.extend(location.more_from.map(|offset| format!("and more, from offset {offset}")));
        lines.join("\n")
    })
}

pub fn warm(path: PathBuf, everywhere: bool, json: bool) -> Result<()> {
    let (via, path) = via_path(path, json)?;
    let mut files = Vec::new();
    for entry in WalkDir::new(path).same_file_system(true).sort_by_file_name() {
        let entry = entry?;
        if entry.file_type().is_file() {
            files.push((entry.metadata()?, entry.into_path()));
        }
    }
    let bar = progress_bar(
        files.iter().map(|(file, _)| file.len()).fold(0, u64::saturating_add),
        "{bytes} of {total_bytes}",
    );
    let mut warming = Warming { files: files.len(), ..Warming::default() };
    for (file, path) in files {
        let mut offset = 0;
        while offset < file.len() {
            let step: Warmed =
                via.ask(Request::Warm { ino: Ino::from_number(file.ino()), offset, everywhere })?;
            ensure!(step.nodes > 0, "{} cannot be read: see `larkfs status`", printable(&path));
            warming.nodes = if warming.bytes == 0 { step.nodes } else { step.nodes.min(warming.nodes) };
            warming.bytes += step.bytes;
            let next = if step.bytes == 0 { file.len() } else { step.end };
            bar.inc(next.saturating_sub(offset));
            offset = next;
        }
    }
    bar.finish_and_clear();
    via.print(&warming, |it| {
        let (files, nodes) = (counted(it.files as u64, "file"), counted(it.nodes as u64, "node"));
        format!("read {files}, {}, on {nodes}; a node keeps what fits its cache", size(it.bytes))
    })
}

/// Follows links first, since they may lead to another file system.
fn via_path(path: PathBuf, json: bool) -> Result<(Via, PathBuf)> {
    let path = path.canonicalize().with_context(|| format!("cannot find {}", path.display()))?;
    Ok((Via { json, mount: Some(path.clone()) }, path))
}
