//! What the processes of a hung scenario are waiting for. Nothing here touches a mount, or reads `stat`, which waits for an `exec`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// The members of the process group that `leader` has founded, even orphans, and all their descendants.
pub(crate) fn family(leader: u32) -> BTreeSet<u32> {
    let is_member = |process: &Path| field(process, "NSpgid:") == Some(leader.to_string());
    let members = entries("/proc").filter(|process| is_member(process));
    let mut unvisited = Vec::from_iter(members.filter_map(|it| it.file_name()?.to_str()?.parse().ok()));
    let mut found = BTreeSet::new();
    while let Some(process) = unvisited.pop() {
        if found.insert(process) {
            let children = String::from_iter(threads(process).map(|thread| read(&thread, "children")));
            unvisited.extend(children.split_whitespace().filter_map(|child| child.parse::<u32>().ok()));
        }
    }
    found
}

/// Prints a line for each thread. Only root can read kernel stacks.
pub(crate) fn show(title: &str, processes: &BTreeSet<u32>) {
    eprintln!("--- threads of {title} ---");
    for thread in processes.iter().flat_map(|&process| threads(process)) {
        let [name, state, tracer] =
            ["Name:", "State:", "TracerPid:"].map(|label| field(&thread, label).unwrap_or_default());
        let stack = read(&thread, "stack");
        let functions = Vec::from_iter(stack.lines().filter_map(|line| line.split([' ', '+']).nth(1)));
        let (path, waits_in) = (thread.display(), read(&thread, "wchan"));
        eprintln!(
            "{path} {name}, state {state}, TracerPid {tracer}, in {waits_in}: {}",
            functions.join(" < ")
        );
    }
}

fn threads(process: u32) -> impl Iterator<Item = PathBuf> {
    entries(format!("/proc/{process}/task"))
}

fn entries(dir: impl AsRef<Path>) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn field(thread: &Path, label: &str) -> Option<String> {
    let status = read(thread, "status");
    Some(status.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.to_owned())
}

fn read(thread: &Path, file: &str) -> String {
    String::from_utf8_lossy(&fs::read(thread.join(file)).unwrap_or_default()).into_owned()
}
