//! `larkfs doctor`: all that a node needs of its machine and its network, checked at once.
//!
//! A node stops at its first obstacle, and cannot tell a blocked path from a peer that is off. This goes on to the end, and
//! says what to change. It shares its checks with the node, so the two cannot disagree. See journal/doctor.md.

mod disk;
mod network;

use std::fmt::Display;
use std::fs;
use std::io::{Write, stdout};

use anyhow::Result;
use serde::Serialize;

pub use self::network::test_paths;
use crate::commands::Exit;
use crate::node::needs::{self, Need};
use crate::options::NodeOptions;
use crate::{address, key_file};

/// That of RHEL 9.
const OLDEST_KERNEL: [u32; 2] = [5, 14];

#[derive(clap::Args)]
pub struct Doctor {
    /// Test the paths to these nodes, in place of a few that this one knows.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = address::parse_seed)]
    peer: Vec<String>,
    /// Print JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node: NodeOptions,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
enum Grade {
    Ok,
    /// Nothing is wrong, but the operator must know.
    Note,
    Warning,
    Failure,
}

/// The fields' names are what `--json` prints.
#[derive(PartialEq, Serialize)]
struct Finding {
    grade: Grade,
    subject: &'static str,
    text: String,
}

#[derive(Default)]
struct Findings(Vec<Finding>);

impl Findings {
    /// A test that goes further may fail just as one of the node's needs has.
    fn add(&mut self, grade: Grade, subject: &'static str, text: impl Display) {
        let finding = Finding { grade, subject, text: format!("{text:#}") };
        if !self.0.contains(&finding) {
            self.0.push(finding);
        }
    }

    fn has_failed(&self, subject: &str) -> bool {
        self.0.iter().any(|it| (it.grade, it.subject) == (Grade::Failure, subject))
    }

    /// Notes only a failure.
    fn require<T>(&mut self, subject: &'static str, outcome: Result<T, impl Display>) -> Option<T> {
        outcome.map_err(|error| self.add(Grade::Failure, subject, error)).ok()
    }
}

impl Doctor {
    pub fn run(&self) -> Result<Exit> {
        let mut findings = Findings::default();
        for Need { subject, check } in needs::ALL {
            findings.require(subject, check(&self.node));
        }
        check_kernel(&mut findings);
        check_machine(&mut findings);
        let keys = findings.require("key", key_file::read(&self.node.key_file));
        if keys.is_some() {
            findings.add(
                Grade::Ok,
                "key",
                format!("{} is well formed and private", self.node.key_file.display()),
            );
        }
        // While this holds the directory, no node starts in it and finds its port taken.
        let tenancy = disk::check(&self.node, &mut findings);
        match keys {
            Some(keys) => network::check(&self.node, &self.peer, &keys, &tenancy, &mut findings)?,
            None => findings.add(Grade::Warning, "network", "not tested, because that takes the key"),
        }

        let line = |Finding { grade, subject, text }: &Finding| {
            let grade = match grade {
                Grade::Ok => "ok",
                Grade::Note => "note",
                Grade::Warning => "warn",
                Grade::Failure => "FAIL",
            };
            format!("{grade:4}  {subject:7}  {text}")
        };
        match self.json {
            true => writeln!(stdout(), "{}", serde_json::to_string_pretty(&findings.0)?)?,
            false => writeln!(stdout(), "{}", Vec::from_iter(findings.0.iter().map(line)).join("\n"))?,
        }
        Ok(match findings.0.iter().map(|finding| finding.grade).max() {
            Some(Grade::Failure) => Exit::Critical,
            Some(Grade::Warning) => Exit::Warning,
            Some(Grade::Ok | Grade::Note) | None => Exit::Ok,
        })
    }
}

/// No setting cures it, so a warning's status would hide real ones for good.
fn check_machine(findings: &mut Findings) {
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    if read("/proc/cpuinfo").split_whitespace().any(|flag| flag == "hypervisor")
        || !read("/sys/hypervisor/type").is_empty()
    {
        let text = "this is a virtual machine: shut it down, and never pause it or restore its memory, or its programs can read old bytes";
        findings.add(Grade::Note, "machine", text);
    }
}

/// The node learns the kernel's age only as it mounts, so here it is told by the release's name.
fn check_kernel(findings: &mut Findings) {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    let numbers = release.split(|char: char| !char.is_ascii_digit()).map_while(|it| it.parse::<u32>().ok());
    if numbers.lt(OLDEST_KERNEL) {
        let [major, minor] = OLDEST_KERNEL;
        findings.add(
            Grade::Failure,
            "kernel",
            format!("Linux {release} is too old: install {major}.{minor} or later"),
        );
    } else if findings.require("kernel", larkfs_mount::check_needs(false)).is_some() {
        findings.add(
            Grade::Ok,
            "kernel",
            format!("Linux {release} gives this user all that the mount needs"),
        );
    }
}
