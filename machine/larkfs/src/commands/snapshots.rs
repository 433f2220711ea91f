//! `larkfs snapshot` and `changes`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Args, Subcommand};
use larkfs_base::Epoch;
use larkfs_history::{ChangeKind, History};
use larkfs_map::{Catalog, Order, Retention, Snapshot, Tier, time_as_text};
use larkfs_meta::Kind;
use serde::Serialize;

use super::{Via, printable, spinner, table, word};
use crate::control;

#[derive(Subcommand)]
pub enum Command {
    /// Take a snapshot, which is kept until it is dropped. With no NAME, it is named after the time.
    #[command(override_usage = "larkfs snapshot take [--json] [NAME] [MOUNT]")]
    Take(Words),
    /// List the snapshots, oldest first.
    List(Via),
    /// Keep scheduled snapshots until they are dropped.
    #[command(override_usage = "larkfs snapshot pin [--json] NAME... [MOUNT]")]
    Pin(Words),
    /// Drop snapshots, and free what only they have.
    #[command(override_usage = "larkfs snapshot drop [--json] <NAME...|--all> [MOUNT]")]
    Drop {
        /// Drop every snapshot. The next backup then copies everything.
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        words: Words,
    },
    /// Show or set how many snapshots are kept of each interval, as in `60x1m 48x1h 14x1d`.
    ///
    /// One is taken at the shortest interval. `off` takes no more, and keeps those that there are.
    #[command(override_usage = "larkfs snapshot schedule [--json] [COUNTxINTERVAL...|off|default] [MOUNT]")]
    Schedule(Words),
    /// Show or set the share of the disks that unpinned history keeps, whoever fills them.
    #[command(override_usage = "larkfs snapshot reserve [--json] [PERCENT|default] [MOUNT]")]
    Reserve(Words),
}

/// The mount comes last, and may be left out, so only its spelling tells it from the other arguments.
#[derive(Args)]
pub struct Words {
    /// Print JSON.
    #[arg(long)]
    json: bool,
    /// MOUNT is the node's mount or data directory [default: $LARKFS_MOUNT, or the only larkfs mount on this machine]
    #[arg(value_name = "ARGUMENT")]
    words: Vec<PathBuf>,
}

impl Words {
    fn split(mut self) -> Result<(Vec<String>, Via)> {
        let mounts = control::mounts()?;
        let is_mount = |word: &mut PathBuf| {
            let is_listed = |path: PathBuf| mounts.iter().any(|(data, mount)| [data, mount].contains(&&path));
            word.as_os_str().as_encoded_bytes().contains(&b'/')
                || word == Path::new(".")
                || word.canonicalize().is_ok_and(is_listed)
        };
        let mount =
            self.words.pop_if(is_mount).or_else(|| std::env::var_os("LARKFS_MOUNT").map(PathBuf::from));
        let words =
            self.words.iter().map(|word| Ok(word.to_str().context("an argument is not valid UTF-8")?.into()));
        Ok((words.collect::<Result<_>>()?, Via { json: self.json, mount }))
    }
}

#[derive(Serialize)]
struct Listed {
    name: String,
    taken: String,
    kept: &'static str,
}

impl From<&Snapshot> for Listed {
    fn from(snapshot: &Snapshot) -> Listed {
        let kept = match snapshot.retention {
            Retention::Pinned => "pinned",
            Retention::Scheduled(_) => "scheduled",
            Retention::Undo => "undo",
        };
        Listed { name: snapshot.name.clone(), taken: time_as_text(snapshot.taken), kept }
    }
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Take(words) => take(words.split()?).await,
            Command::List(via) => list(&via).await,
            Command::Pin(words) => pin(words.split()?).await,
            Command::Drop { all, words } => drop(words.split()?, all).await,
            Command::Schedule(words) => schedule(words.split()?).await,
            Command::Reserve(words) => reserve(words.split()?).await,
        }
    }
}

pub fn find(catalog: &Catalog, name: &str) -> Result<Epoch> {
    catalog
        .find(name)
        .with_context(|| format!("there is no snapshot named {name:?}: see `larkfs snapshot list`"))
}

async fn find_all(history: &History, names: &[String]) -> Result<Vec<Epoch>> {
    ensure!(!names.is_empty(), "name a snapshot: see `larkfs snapshot list`");
    let catalog = history.catalog().await?;
    names.iter().map(|name| find(&catalog, name)).collect()
}

async fn take((mut names, via): (Vec<String>, Via)) -> Result<()> {
    ensure!(names.len() <= 1, "{:?} is not a larkfs mount, and a snapshot has only one name", names[1]);
    let history = via.history()?;
    let snapshot = history.take(names.pop(), true).await?;
    let catalog = history.overview(false).await?.catalog;
    let taken = catalog.snapshots.get(&snapshot).ok_or(larkfs_history::Error::Dropped)?;
    via.print(&Listed::from(taken), |it| it.name.clone())
}

async fn list(via: &Via) -> Result<()> {
    let all = Vec::from_iter(via.history()?.catalog().await?.snapshots.values().map(Listed::from));
    via.print(&all, |all| {
        table(
            ["NAME", "TAKEN", "KEPT"],
            all.iter().map(|it| [it.name.clone(), it.taken.clone(), it.kept.into()]),
        )
    })
}

async fn pin((names, via): (Vec<String>, Via)) -> Result<()> {
    let history = via.history()?;
    for snapshot in find_all(&history, &names).await? {
        history.order(Order::Pin(snapshot)).await?;
    }
    via.print(&names, |names| format!("pinned {}", names.join(", ")))
}

async fn drop((mut names, via): (Vec<String>, Via), all: bool) -> Result<()> {
    let history = via.history()?;
    let snapshots = match all {
        true if !names.is_empty() => bail!("give either names or --all"),
        true => {
            let snapshots = history.catalog().await?.snapshots;
            names.extend(snapshots.values().map(|it| it.name.clone()));
            snapshots.into_keys().collect()
        }
        false => find_all(&history, &names).await?,
    };
    history.order(Order::Drop(snapshots)).await?;
    via.print(&names, |names| format!("dropped {}", crate::units::counted(names.len() as u64, "snapshot")))
}

async fn schedule((words, via): (Vec<String>, Via)) -> Result<()> {
    let words =
        Vec::from_iter(words.iter().flat_map(|word| word.split([',', ' '])).filter(|it| !it.is_empty()));
    let order = match words[..] {
        [] => None,
        ["default"] => Some(Order::Schedule(None)),
        ["off"] => Some(Order::Schedule(Some(Vec::new()))),
        _ => Some(Order::Schedule(Some(words.iter().map(|word| parse_tier(word)).collect::<Result<_>>()?))),
    };
    let history = via.history()?;
    if let Some(order) = order {
        history.order(order).await?;
    }
    via.print(&history.catalog().await?.schedule(), |tiers| match tiers {
        [] => "off".into(),
        _ => Vec::from_iter(tiers.iter().map(show_tier)).join(" "),
    })
}

async fn reserve((words, via): (Vec<String>, Via)) -> Result<()> {
    let percent = |word: &str| {
        let most = Catalog::RESERVE_PERCENT_MAX;
        let percent = word.strip_suffix('%').unwrap_or(word).parse().ok().filter(|&it| it <= most);
        percent.with_context(|| format!("{word:?} is no reserve: expected 0% to {most}%, or default"))
    };
    let order = match &words[..] {
        [] => None,
        [word] if word == "default" => Some(Order::Reserve(None)),
        [word] => Some(Order::Reserve(Some(percent(word)?))),
        [_, second, ..] => bail!("{second:?} is not a larkfs mount, and there is only one reserve"),
    };
    let history = via.history()?;
    if let Some(order) = order {
        history.order(order).await?;
    }
    via.print(&history.catalog().await?.reserve_percent(), |percent| format!("{percent}%"))
}

fn parse_tier(word: &str) -> Result<Tier> {
    let parse = || {
        let (keep, interval) = word.split_once('x')?;
        let interval = humantime::parse_duration(interval).ok().filter(|it| it.subsec_nanos() == 0)?;
        Some(Tier { keep: keep.parse().ok()?, interval_seconds: interval.as_secs().try_into().ok()? })
    };
    parse().ok_or_else(|| {
        anyhow!("{word:?} is no part of a schedule: expected some such as 60x1m 48x1h 14x1d, or off")
    })
}

fn show_tier(&Tier { interval_seconds, keep }: &Tier) -> String {
    let unit = [(86_400, 'd'), (3600, 'h'), (60, 'm')]
        .into_iter()
        .find(|&(unit, _)| interval_seconds.is_multiple_of(unit));
    let (unit_seconds, unit) = unit.unwrap_or((1, 's'));
    format!("{keep}x{}{unit}", interval_seconds / unit_seconds)
}

#[derive(Serialize)]
struct ListedChange {
    change: ChangeKind,
    path: String,
    is_directory: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    from: Option<String>,
}

pub async fn list_changes(via: &Via, [a, b]: [&str; 2]) -> Result<()> {
    let history = via.history()?;
    let catalog = history.catalog().await?;
    let (earlier, later) = (find(&catalog, a)?, find(&catalog, b)?);
    ensure!(earlier <= later, "{b} was taken before {a}: name the earlier one first");
    let changes = {
        let _spinner = spinner();
        history.changes(earlier, later).await?
    };
    let text =
        |path: PathBuf| if path == Path::new("") { ".".into() } else { path.to_string_lossy().into_owned() };
    let listed = changes.into_iter().filter(|it| it.kind != ChangeKind::Touched).map(|it| ListedChange {
        change: it.kind,
        path: text(it.path),
        is_directory: it.entry.kind == Kind::Directory,
        from: it.from.filter(|_| it.kind == ChangeKind::Moved).map(text),
    });
    let line = |it: &ListedChange| {
        let show = |path: &String| printable(path.as_ref()) + if it.is_directory { "/" } else { "" };
        format!(
            "{:10}  {}",
            word(it.change),
            Vec::from_iter(it.from.iter().chain([&it.path]).map(show)).join(" -> ")
        )
    };
    match Vec::from_iter(listed) {
        none if none.is_empty() && !via.json => Ok(()),
        all => via.print(&all, |all| Vec::from_iter(all.iter().map(line)).join("\n")),
    }
}
