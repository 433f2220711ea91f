//! `larkfs restart`, in the node: finding out whether the program at its path could take over, and becoming that program.
//!
//! Only the newer of two builds knows what it can read, so the node runs the other one with its own arguments and
//! `--could-replace`. Nothing stops until that has agreed. See journal/restarts.md.

use std::ffi::OsString;
use std::io::{Read, Seek};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::rc::Rc;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Result, bail, ensure};
use larkfs_base::{DiskFormat, Level};
use larkfs_mount::Layout;
use larkfs_runtime::{Baton, DataDirectory};
use serde::{Deserialize, Serialize};

use super::inbox::{News, Post, Reloads};
use super::{Parts, needs};
use crate::control::{Replier, Restart};
use crate::options::NodeOptions;
use crate::{address, key_file};

const AGREEMENT: &str = "this program can take over";
const ANSWER_TIME_MAX: Duration = Duration::from_secs(20);
const LOOK_INTERVAL: Duration = Duration::from_millis(5);

/// What a running node tells another build of itself, as JSON. Every release must understand it, so fields are only added.
#[derive(Clone, Serialize, Deserialize)]
pub struct Predecessor {
    layout: Layout,
    disk_format: u32,
    cluster_level: Level,
    address: SocketAddr,
    mount: PathBuf,
    data: PathBuf,
}

impl Predecessor {
    pub(super) fn describe(
        baton: &Baton<Rc<Parts>>,
        options: &NodeOptions,
        disk: &DataDirectory,
    ) -> Option<Predecessor> {
        let (cluster_level, address) =
            baton.enter(|parts, _| Some((parts.node.get()?.view().map().level, parts.rpc.address())))?;
        Some(Predecessor {
            layout: Layout::at(cluster_level),
            disk_format: larkfs_upgrade::format_of(disk)?.0,
            cluster_level,
            address,
            mount: options.mount.clone(),
            data: options.data.clone(),
        })
    }

    pub fn parse(text: &str) -> serde_json::Result<Predecessor> {
        serde_json::from_str(text)
    }

    /// Runs in the other program, which has read the options again. It changes nothing.
    pub(super) fn agree_to_replace(&self, options: &NodeOptions) -> Result<()> {
        let (format, level) = (DiskFormat(self.disk_format), self.cluster_level);
        self.layout.check()?;
        larkfs_mount::check_mount_of(std::os::unix::process::parent_id())?;
        ensure!(format.is_readable(), "it cannot read a data directory of format {format}");
        ensure!(
            (Level::OLDEST_SPOKEN..=Level::NEWEST).contains(&level),
            "it cannot join a cluster of level {level}"
        );
        ensure!(
            (&self.mount, &self.data) == (&options.mount, &options.data),
            "`mount` or `data` has changed, which needs a stop and a start"
        );
        needs::ensure_all(options)?;
        let (address, reach) = (address::advertised(options.listen, &[self.address])?, |it: SocketAddr| {
            (it.is_ipv4(), it.ip().is_loopback())
        });
        ensure!(
            reach(address) == reach(self.address),
            "the nodes that reach {} may not reach {address}: correct `listen`, or stop and start the node",
            self.address
        );
        address::check_seeds(&[self.address], &key_file::read(&options.key_file)?)?;
        eprintln!("{AGREEMENT}");
        Ok(())
    }
}

/// Posts [`News::MayRestart`], or else tells the operator why not.
pub(super) fn consider(
    baton: &Baton<Rc<Parts>>,
    own: Option<Predecessor>,
    needs_turn: bool,
    replier: Replier,
    post: Post,
) {
    let Some(own) = own else {
        return replier.reply(Ok(Restart::NotYet("wait for this node to finish starting".into())));
    };
    let baton = baton.clone();
    let decide = move || {
        if let Err(refusal) = ask_program(&own) {
            let program = program();
            let refusal = format!(
                "the node goes on as it was, because {} cannot take over: {refusal:#}",
                program.display()
            );
            tracing::warn!("{refusal}");
            return replier.reply::<()>(Err(refusal));
        }
        let prepared = baton.block_on(move |parts, _| {
            let node = parts.node.get().expect("the node has started").clone();
            async move { node.prepare_for_restart(needs_turn).await }
        });
        match prepared {
            Ok(()) => post.send(News::MayRestart(replier)),
            Err(why) => replier.reply(Ok(Restart::NotYet(why))),
        }
    };
    let _or_the_command_fails = thread::Builder::new().name("restart".into()).spawn(decide);
}

fn ask_program(own: &Predecessor) -> Result<()> {
    let (mut printed, mut answer, began) = (memory_file()?, String::new(), Instant::now());
    let mut command = Command::new(program());
    command.args(env::args_os().skip(1)).arg("--could-replace").arg(serde_json::to_string(own)?);
    let mut child =
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(printed.try_clone()?).spawn()?;
    while child.try_wait()?.is_none() && began.elapsed() < ANSWER_TIME_MAX {
        thread::sleep(LOOK_INTERVAL);
    }
    let status = child.kill().and_then(|()| child.wait())?;
    printed.rewind().and_then(|()| printed.read_to_string(&mut answer))?;
    match answer.trim() {
        answer if status.success() && answer.ends_with(AGREEMENT) => Ok(()),
        "" => bail!("it gave no answer ({status})"),
        answer => bail!("{}", answer.trim_start_matches("larkfs: ")),
    }
}

fn memory_file() -> std::io::Result<std::fs::File> {
    Ok(rustix::fs::memfd_create("answer", rustix::fs::MemfdFlags::CLOEXEC)?.into())
}

/// As it was named when the node was started, so that links are followed anew.
pub(super) fn program() -> OsString {
    env::args_os().next().unwrap_or_default()
}

/// An upgrade deletes the running program's file. The link still leads to it, but gives the process the name `exe`.
pub(super) fn running_program() -> OsString {
    env::current_exe().ok().filter(|it| it.exists()).unwrap_or("/proc/self/exe".into()).into()
}

/// Replaces this process, with the same arguments, so that no supervisor is needed. It returns only if it fails.
pub(super) fn exec(path: OsString) -> anyhow::Error {
    Reloads::ignore();
    let error = Command::new(path).arg0(program()).args(env::args_os().skip(1)).exec();
    anyhow::Error::new(error).context("cannot restart")
}
