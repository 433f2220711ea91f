//! The operator's commands. Each asks a running node, in steps, and prints what it learns.

mod backup;
mod check;
mod files;
mod import;
mod loss;
mod members;
mod restart;
mod restore;
mod snapshots;
mod status;
mod stop;
mod top;
mod turns;
mod usage;

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use indicatif::{ProgressBar, ProgressStyle};
use pollster::block_on;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::control::{self, Request};
use crate::import::{Options, Part};

#[derive(Subcommand)]
pub enum Command {
    /// Say how the cluster is, as one node sees it.
    ///
    /// Exits with 0 if all is well, 1 if it works but needs attention, 2 if it does not, and 3 if
    /// the node cannot be asked.
    Status {
        // It adds slow nodes and rates, a gain that was not measured. It is off because it connects to every
        // node: by reasoning, polling it on each of 1,000 would open a million connections. Turn it on for a
        // script that runs on one machine. See journal/operations.md.
        /// With --json, also ask every node, as the plain report does: adds slow nodes and rates.
        #[arg(long)]
        survey: bool,
        #[command(flatten)]
        via: Via,
    },
    /// List the nodes, with their state, space and duties.
    Nodes(Via),
    /// Show live rates, waits and cache hits, and the busiest nodes, users, directories and files.
    Top {
        /// Stop after this many reports, two seconds apart.
        #[arg(long)]
        count: Option<usize>,
        #[command(flatten)]
        via: Via,
    },
    /// Show a file's manager, its stripes, and who has it in memory.
    Where {
        /// Print JSON.
        #[arg(long)]
        json: bool,
        /// A file or directory on a larkfs mount.
        path: PathBuf,
    },
    /// Pull a file, or all below a directory, into this node's cache.
    Warm {
        // It spares every node its first fetch of the file. That gain was not measured, and no journal entry
        // covers it. It is off because it takes room in every cache and traffic on every link. Turn it on for
        // a pack that most machines are about to load.
        /// Into the cache of every node.
        #[arg(long)]
        all: bool,
        /// Print JSON.
        #[arg(long)]
        json: bool,
        /// A file or directory on a larkfs mount.
        path: PathBuf,
    },
    /// Take, list, pin and drop snapshots of the whole cluster, and set their schedule.
    #[command(subcommand)]
    Snapshot(snapshots::Command),
    /// List the distinct versions that snapshots have of a file.
    Versions {
        /// Print JSON.
        #[arg(long)]
        json: bool,
        /// A path on a larkfs mount. It need not exist any more.
        path: PathBuf,
    },
    /// Put a file or a tree back as a snapshot has it.
    ///
    /// Deleted files come back without being copied. Names that are newer than the snapshot are left alone.
    /// A snapshot is taken first, so the restore can be undone. Any user may restore what they could have read
    /// and written. Exits with 2 if some names could not be restored, and with 3 on an error.
    Restore {
        /// The snapshot [default: the newest that differs from the present]
        #[arg(long, value_name = "NAME")]
        from: Option<String>,
        /// Print JSON.
        #[arg(long)]
        json: bool,
        /// A path on a larkfs mount. It need not exist any more.
        path: PathBuf,
    },
    /// List what differs between two snapshots.
    Changes {
        /// The earlier snapshot.
        a: String,
        /// The later one.
        b: String,
        #[command(flatten)]
        via: Via,
    },
    /// Copy a new snapshot to a plain tree in DEST. Only what has changed since the last backup is read.
    ///
    /// DEST/latest leads to the newest complete generation. A backup that was interrupted goes on where it was.
    /// Exits with 2 if the backup differs from its snapshot, and with 3 on an error.
    Backup {
        /// A directory outside larkfs, which is new or empty the first time.
        dest: PathBuf,
        /// How many generations to keep. They share their unchanged files.
        #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(2..))]
        keep: u16,
        // It finds damage to the backup. It is off because it reads all data on both sides, where a backup reads
        // only the changes. Turn it on now and then, such as once a month. See journal/backup.md.
        /// Then compare every name, attribute and byte with the snapshot.
        #[arg(long)]
        verify: bool,
        #[command(flatten)]
        via: Via,
    },
    /// Copy a tree into larkfs, with its owners, modes, times, ACLs, attributes, links and holes. It needs root.
    ///
    /// A further run resumes it, and copies only what has changed. No file appears half written.
    /// Exits with 0 if DEST equals SOURCE, 1 if DEST has further names or lacks ACLs that are not those of POSIX,
    /// 2 if some names have changed meanwhile or could not be imported, and 3 on an error.
    Import {
        /// A directory.
        source: PathBuf,
        /// The directory on a larkfs mount that is to have what SOURCE has. It is made if it is missing.
        dest: PathBuf,
        // It makes a mirror, so there is no gain to measure. It is off because it destroys what was made in DEST. Turn it
        // on while the studio still works in SOURCE. See journal/import.md.
        /// Also remove from DEST what SOURCE lacks.
        #[arg(long)]
        delete: bool,
        // It lifts a guard, so there is no gain to measure. It is off because a server that has failed to mount looks
        // just the same. Turn it on for one run, if SOURCE has really been emptied. See journal/import.md.
        /// Delete even if SOURCE is empty, or /etc/fstab lists a file system there that is not mounted.
        #[arg(long, requires = "delete")]
        even_if_empty: bool,
        // It finds damage, and changes that have left a file's size and times alone. It is off because it reads all
        // data on both sides. Turn it on before the source is given up. See journal/import.md.
        /// Then read every byte back, and compare it.
        #[arg(long)]
        verify: bool,
        /// Do one share of the work, such as 2/4. Other machines run the other shares.
        #[arg(long, value_name = "N/COUNT", default_value = "1/1")]
        part: Part,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Show how much a tree holds, without holes, parity or history. A file with several names counts once.
    Du {
        /// Print JSON.
        #[arg(long)]
        json: bool,
        /// A file or directory on a larkfs mount.
        path: PathBuf,
    },
    /// Set, list and clear limits on how much a tree may hold.
    #[command(subcommand)]
    Quota(usage::QuotaCommand),
    /// Keep no history below an empty directory, such as a frame cache.
    ///
    /// Snapshots and backups show it as empty. A move into or out of it is a copy, as between file systems.
    /// To undo this, remove the directory.
    Scratch {
        /// Print JSON.
        #[arg(long)]
        json: bool,
        dir: PathBuf,
    },
    /// Move a node's data and duties to the others, so that it can be switched off or retired.
    ///
    /// It ends when the node itself reports that it holds nothing. The drain goes on if this command is interrupted. A drained node can still use its mount.
    Drain {
        /// Its name, id or address.
        node: String,
        /// Let the node take duties again.
        #[arg(long)]
        cancel: bool,
        #[command(flatten)]
        via: Via,
    },
    /// Give up on a node that is drained or gone. Refuses if that would lose data.
    Forget {
        /// Its name, id or address.
        node: String,
        #[command(flatten)]
        via: Via,
    },
    /// Ask whether machines can stop now, and leave every file readable and writable.
    ///
    /// A yes is their turn: for five minutes, or until they are back, all other answers count them as gone.
    /// Exits with 0 for yes, with 1 for no, saying what to wait for, and with 3 on an error.
    MayStop {
        /// Their names, ids or addresses.
        #[arg(value_name = "NODE[,NODE...]")]
        nodes: String,
        /// Keep asking for this long.
        #[arg(long, value_name = "SECONDS", value_parser = crate::units::parse_seconds)]
        wait: Option<Duration>,
        /// Give their turns up, because they will not stop after all.
        #[arg(long, conflicts_with = "wait")]
        cancel: bool,
        #[command(flatten)]
        via: Via,
    },
    /// Print the machines that are up in waves, one to a line, that can each be rebooted at once.
    ///
    /// Ask `larkfs may-stop` before each wave. The caches come last, and can go at any time.
    Waves(Via),
    /// Start this machine's node and keeper again, from the program that is now at their path.
    ///
    /// Programs only notice a pause: their open files, mappings, locks and unsaved writes survive. The options are
    /// read again. If the program could not take over, the node goes on as it was. A store first waits for its turn.
    /// Exits with 0 once the new node serves, 1 if its turn has not come, 2 if writes were lost, and 3 on an error.
    Restart {
        /// How long to wait for the node's turn.
        #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = crate::units::parse_seconds_or_zero)]
        wait: Duration,
        // It saves the wait for a turn. It is off because files may then wait until this node is back. Turn it on where no
        // turn can come, as in a cluster of one or two, or of three with one down. See journal/restarts.md.
        /// Restart even if the others cannot do without this node. Their calls may wait meanwhile.
        #[arg(long)]
        out_of_turn: bool,
        /// Restart the node that has this configuration FILE, in place of naming its mount.
        #[arg(long, value_name = "FILE")]
        config: Option<PathBuf>,
        /// Comes from that file.
        #[arg(long, hide = true)]
        data: Option<PathBuf>,
        #[command(flatten)]
        via: Via,
    },
    /// Stop every node of the cluster, as before a planned power cut.
    ///
    /// Each node saves, and none leaves until all have. The stop goes on if this command is interrupted.
    /// Exits with 0 if all have saved, 1 if some could not be reached, 2 if some gave up writes, and 3 on an error.
    Stop {
        /// Required. To stop one node, use `systemctl stop larkfs` or send it SIGTERM.
        #[arg(long, required = true)]
        all: bool,
        #[command(flatten)]
        via: Via,
    },
    /// Check, while the cluster runs, that every name has its inode and every pointer its stripe.
    ///
    /// Exits with 0 if all is safe, 1 if some files have reduced redundancy, 2 if some cannot be
    /// read, and 3 if the check could not be made.
    Fsck(Via),
    /// Name the files that have lost data. With --yes, accept the loss, so that the cluster carries on.
    ///
    /// Machines that have come up with empty disks, and are held back, are then given duties.
    /// If most of the council's disks are gone, or were put back from backups, the council is founded
    /// anew, and every node restarts. A node that has not mounted is asked by its data directory.
    /// No file is deleted or changed: a read of a lost part goes on failing. Only names that lead
    /// to no file at all are removed. Exits with 0 if nothing
    /// is lost or the loss is accepted, with 2 if a loss has yet to be accepted, and with 3 on an error.
    AcceptLoss {
        /// A node that is down and will never return: its name, id or address. Machines that are
        /// up with an empty disk need not be named.
        #[arg(long, value_name = "NODE", value_delimiter = ',')]
        gone: Vec<String>,
        /// After a restore has left two histories, go on in the one that this node has, and give up the other. Every
        /// node restarts.
        #[arg(long, value_name = "NODE", value_delimiter = ',')]
        keep: Vec<String>,
        // It lets the cluster carry on after a loss, so there is no gain to measure. It is off, and `gone` is
        // empty, because data that is given up may be on a disk that could still return. Give them once the
        // disks are known to be gone for good. See journal/lost-data.md.
        /// Accept the loss. Without this, nothing is changed.
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        via: Via,
    },
    /// Hold the programs that use larkfs files, so that they see no old pages when the machine wakes.
    ///
    /// The package runs this before the machine sleeps, and `after-sleep` when it has woken. Without that,
    /// the programs are let go once the machine has been awake for two minutes.
    BeforeSleep {
        /// The node's mount or data directory [default: every larkfs mount on this machine]
        mount: Option<PathBuf>,
    },
    /// Let the programs go that `before-sleep` has held.
    AfterSleep {
        /// The node's mount or data directory [default: every larkfs mount on this machine]
        mount: Option<PathBuf>,
    },
    /// Print all that a node has counted, as JSON.
    #[command(hide = true)]
    Meters(Via),
}

/// Which node to ask, and how to print its answer.
#[derive(Args)]
pub struct Via {
    /// Print JSON.
    #[arg(long)]
    json: bool,
    /// The node's mount or data directory [default: the only larkfs mount on this machine]
    #[arg(env = "LARKFS_MOUNT")]
    mount: Option<PathBuf>,
}

/// The exit codes are those of monitoring plug-ins.
#[derive(Clone, Copy)]
pub enum Exit {
    Ok = 0,
    Warning = 1,
    Critical = 2,
    Unknown = 3,
}

impl Command {
    pub fn run(self) -> Result<Exit> {
        match self {
            Command::Status { survey, via } => return status::print(&via, survey),
            Command::Fsck(via) => return check::run(&via),
            Command::AcceptLoss { gone, keep, yes, via } => return loss::run(&via, &gone, &keep, yes),
            Command::Restore { from, json, path } => return block_on(restore::restore(&path, from, json)),
            Command::Backup { dest, keep, verify, via } => {
                return block_on(backup::run(&via, &dest, keep.into(), verify));
            }
            Command::Import { source, dest, delete, even_if_empty, verify, part, json } => {
                return import::run(
                    &source,
                    &dest,
                    &Options { deletes: delete, verifies: verify, part },
                    even_if_empty,
                    json,
                );
            }
            Command::Du { json, path } => block_on(usage::print(&path, json))?,
            Command::Quota(command) => block_on(command.run())?,
            Command::Snapshot(command) => block_on(command.run())?,
            Command::Versions { json, path } => block_on(restore::list_versions(&path, json))?,
            Command::Changes { a, b, via } => block_on(snapshots::list_changes(&via, [&a, &b]))?,
            Command::Scratch { json, dir } => block_on(restore::mark_as_scratch(&dir, json))?,
            Command::Stop { via, .. } => return stop::run(&via),
            Command::Restart { wait, out_of_turn, data, via, .. } => {
                return restart::run(&Via { mount: data.or(via.mount), ..via }, wait, !out_of_turn);
            }
            Command::MayStop { nodes, cancel: true, via, .. } => turns::give_up(&via, &nodes)?,
            Command::MayStop { nodes, wait, via, .. } => {
                return turns::take(&via, &nodes, wait.unwrap_or_default());
            }
            Command::Waves(via) => turns::print_waves(&via)?,
            Command::Nodes(via) => members::list(&via)?,
            Command::Top { count, via } => top::run(&via, count)?,
            Command::Where { json, path } => files::locate(path, json)?,
            Command::Warm { all, json, path } => files::warm(path, all, json)?,
            Command::Drain { node, cancel, via } => members::drain(&via, &node, cancel)?,
            Command::Forget { node, via } => members::forget(&via, &node)?,
            Command::BeforeSleep { mount } => tell_each(mount, &Request::PrepareForSleep)?,
            Command::AfterSleep { mount } => tell_each(mount, &Request::Wake)?,
            Command::Meters(via) => {
                writeln!(stdout(), "{:#}", via.ask::<serde_json::Value>(Request::Meters)?)?
            }
        }
        Ok(Exit::Ok)
    }
}

impl Via {
    fn ask<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        control::ask(&self.place()?, &request)
    }

    fn place(&self) -> Result<PathBuf> {
        self.mount.clone().map_or_else(control::only_mount, Ok)
    }

    fn history(&self) -> Result<larkfs_history::History> {
        crate::history_channel::connect(&self.place()?)
    }

    /// The same node, asked by its data directory, which outlasts its mount.
    fn by_data_directory(&self) -> Result<Via> {
        Ok(Via { json: self.json, mount: Some(control::find_data_directory(&self.place()?)?) })
    }

    fn print<T: Serialize>(&self, report: &T, describe: impl FnOnce(&T) -> String) -> Result<()> {
        let text = if self.json { serde_json::to_string_pretty(report)? } else { describe(report) };
        Ok(writeln!(stdout(), "{text}")?)
    }
}

/// Tells the node of `mount`, or else every node of this machine, even if one of them fails.
fn tell_each(mount: Option<PathBuf>, request: &Request) -> Result<()> {
    let places = match mount {
        Some(mount) => vec![mount],
        None => control::mounts()?.into_iter().map(|(_, mount)| mount).collect(),
    };
    Vec::from_iter(places.iter().map(|place| control::ask::<()>(place, request))).into_iter().collect()
}

/// On stderr, and only if that is a terminal.
fn progress_bar(length: u64, counts: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{{wide_bar}} {counts}, {{eta}} left"));
    let bar = ProgressBar::new(length).with_style(style.expect("the template is well formed"));
    bar.enable_steady_tick(Duration::from_millis(200));
    bar
}

/// For work whose length is not known. It counts a file each time that it is told of no bytes.
fn spinner() -> impl Fn(u64) {
    let style = ProgressStyle::with_template("{spinner} {elapsed}  {msg}  {bytes}")
        .expect("the template is well formed");
    let (spinner, files) = (ProgressBar::new_spinner().with_style(style), std::cell::Cell::new(0));
    spinner.enable_steady_tick(Duration::from_millis(200));
    move |bytes| match bytes {
        0 => spinner.set_message(crate::units::counted(files.replace(files.get() + 1) + 1, "file")),
        _ => spinner.inc(bytes),
    }
}

/// Columns, each as wide as its widest cell.
fn table<const COLUMNS: usize>(
    header: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) -> String {
    let rows: Vec<_> = [header.map(String::from)].into_iter().chain(rows).collect();
    let widths: [usize; COLUMNS] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; COLUMNS]| {
        let cells: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        cells.trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// How a variant is spelled in JSON, so that text and JSON agree.
fn word(variant: impl Serialize) -> String {
    serde_json::to_value(variant)
        .ok()
        .and_then(|value| Some(value.as_str()?.replace('_', " ")))
        .unwrap_or_default()
}

/// Users choose file names, and must not be able to put escape sequences on an operator's terminal.
pub fn printable(path: &std::path::Path) -> String {
    path.to_string_lossy().chars().map(|char| if char.is_control() { '?' } else { char }).collect()
}
