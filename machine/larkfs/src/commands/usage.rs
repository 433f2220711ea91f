//! `larkfs du` and `quota`.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Subcommand;
use larkfs_base::Ino;
use larkfs_history::{Error, History};
use larkfs_map::Order;
use larkfs_meta::{Kind, Refusal};
use serde::Serialize;

use super::restore::Located;
use super::{Via, printable, spinner, table};
use crate::units::{counted, parse_size, size};

#[derive(Subcommand)]
pub enum QuotaCommand {
    /// Limit the bytes below a directory.
    ///
    /// A few seconds after it holds more, creating a file there or opening one for writing fails with EDQUOT.
    /// Files that are open may be written for ten seconds more. Deleting always works.
    Set {
        /// Print JSON.
        #[arg(long)]
        json: bool,
        dir: PathBuf,
        /// Such as 500GB or 2TiB.
        #[arg(value_parser = parse_size)]
        size: u64,
    },
    /// List the quotas, with what each directory holds.
    List(Via),
    /// Remove a directory's quota.
    Clear {
        /// Print JSON.
        #[arg(long)]
        json: bool,
        dir: PathBuf,
    },
}

#[derive(Serialize)]
struct Listed {
    /// From the root of the file system.
    path: String,
    limit_bytes: u64,
    used_bytes: u64,
}

impl Listed {
    async fn count(history: &History, dir: Ino, limit_bytes: u64) -> Result<Listed, Error> {
        let _spinner = spinner();
        let path = Path::new("/").join(history.trail_to(dir).await?.path()).to_string_lossy().into_owned();
        Ok(Listed { path, limit_bytes, used_bytes: history.usage(dir).await?.bytes })
    }
}

fn describe<'a>(quotas: impl IntoIterator<Item = &'a Listed>) -> String {
    let row = |it: &Listed| {
        let note = if it.used_bytes > it.limit_bytes { "exceeded" } else { "" };
        [printable(it.path.as_ref()), size(it.limit_bytes), size(it.used_bytes), note.into()]
    };
    table(["DIRECTORY", "LIMIT", "USED", ""], quotas.into_iter().map(row))
}

impl QuotaCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            QuotaCommand::Set { json, dir, size } => {
                let (Located { via, history, .. }, found) = Located::find_existing(&dir, json).await?;
                ensure!(found.kind == Kind::Directory, "{} is not a directory", printable(&dir));
                let listed = Listed::count(&history, found.ino, size).await?;
                history.order(Order::Quota(found.ino, Some(size))).await?;
                history.order(Order::NoteUsage(found.ino, listed.used_bytes)).await?;
                via.print(&listed, |listed| describe([listed]))
            }
            QuotaCommand::Clear { json, dir } => {
                let (Located { via, history, .. }, found) = Located::find_existing(&dir, json).await?;
                ensure!(
                    history.overview(true).await?.quotas.contains_key(&found.ino),
                    "{} has no quota",
                    printable(&dir)
                );
                history.order(Order::Quota(found.ino, None)).await?;
                via.print(&serde_json::json!({ "cleared": dir.to_string_lossy() }), |_| {
                    format!("{} has no quota now", printable(&dir))
                })
            }
            QuotaCommand::List(via) => {
                let (history, mut all) = (via.history()?, Vec::new());
                for (dir, quota) in history.overview(true).await?.quotas {
                    match Listed::count(&history, dir, quota.limit_bytes).await {
                        Err(Error::Refused(Refusal::NotFound)) => {}
                        listed => all.push(listed?),
                    }
                }
                all.sort_by(|a, b| a.path.cmp(&b.path));
                via.print(&all, |all| describe(all))
            }
        }
    }
}

pub async fn print(path: &Path, json: bool) -> Result<()> {
    let (Located { via, history, .. }, found) = Located::find_existing(path, json).await?;
    let usage = {
        let _spinner = spinner();
        history.usage(found.ino).await?
    };
    via.print(&usage, |it| {
        format!("{} in {}  {}", size(it.bytes), counted(it.files, "file"), printable(path))
    })
}
