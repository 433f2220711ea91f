//! What the recorder and the tests share. It compiles in every commit that has been recorded.

#[path = "../../../../protocol/fs/tests/fs/shorthand.rs"]
#[expect(dead_code, reason = "the client's own tests use the rest")]
mod shorthand;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_fs::{Access, Client, Kind, NewInode, NoKernel, Place};
use larkfs_node::{Config, Entry, Node, Settings, Verdict};
use larkfs_world::{Computer, World};
pub use shorthand::Shorthand;

/// Names at the root that [`describe`] leaves out, because they are changing or damaged when the record is made.
pub const UNSETTLED: &str = "unsettled-";
/// Files and directories that are moved to and fro between two shards.
pub const BALLS: usize = 8;
/// A pinned snapshot has a file of each size, by that name, in the directory of the same name. None is still as it was.
pub const MONDAY: &str = "monday";
pub const MONDAYS_SIZES: [usize; 3] = [101, 30_000, 300_000];
/// A sieve has an `x` at every other byte, so many times.
pub const SIEVE_EXTENTS: usize = 1600;
/// For the history, since level 8.
pub const RESERVE_PERCENT: u8 = 17;

/// One node's files, by name.
pub type Files = BTreeMap<String, Bytes>;
/// What [`describe`] gave in the recorded program, and each node's disk.
pub type Recording = (Vec<String>, Vec<Files>);

pub fn start(world: &World, computers: &[Computer]) -> Vec<Node> {
    let start = |computer: &Computer| {
        let seeds = computers.iter().map(Computer::address).collect();
        let entry = if computer.index() == 0 { Entry::New } else { Entry::Join(seeds) };
        let settings = Settings::new(entry, format!("ws{}", computer.index()), 256 * MIB as u64);
        let (rpc, config) = (computer.rpc(), Config::new(settings, 4 * MIB));
        computer.spawn(async move {
            Node::start_fs(&rpc, config, |view, log, cache| {
                Client::start(view, log, cache, Rc::new(NoKernel))
            })
            .await
            .unwrap()
        })
    };
    let starting: Vec<_> = computers.iter().map(start).collect();
    assert!(world.run_until(Duration::from_secs(60), || starting.iter().all(|node| node.is_ready())));
    starting.iter().filter_map(|node| node.take()).collect()
}

pub fn wait_for(verdict: Verdict, computer: &Computer, node: &Node) {
    let (node, host) = (node.clone(), computer.host());
    computer.run(async move {
        for _ in 0..600 {
            if node.status().await.health == verdict {
                return;
            }
            host.sleep(Duration::from_millis(200)).await;
        }
        panic!("not {verdict:?} after two minutes: {:#?}", node.status().await);
    });
}

pub fn files_of(computer: &Computer) -> Files {
    let disk = computer.disk().mount();
    let read = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        (name, bytes.into())
    };
    disk.list().unwrap().into_iter().map(read).collect()
}

/// One line for each name, with all that a program can learn of it.
pub async fn describe(fs: &Client) -> Vec<String> {
    let (mut lines, mut pending) = (Vec::new(), vec![(String::new(), Ino::ROOT)]);
    while let Some((path, dir)) = pending.pop() {
        for (name, ino) in list(fs, dir).await.into_iter().filter(|(name, _)| !name.starts_with(UNSETTLED)) {
            let (path, it) = (format!("{path}/{name}"), fs.getattr(ino).await.unwrap());
            let contents = match it.kind {
                Kind::File => read(fs, ino).await.unwrap(),
                Kind::Symlink => fs.readlink(ino).await.unwrap(),
                _ => Bytes::new(),
            };
            let hash = contents.iter().fold(0u64, |hash, &byte| hash.wrapping_mul(257) ^ u64::from(byte));
            let artist = fs.getxattr(ino, b"user.artist").await.ok();
            let numbers = (ino.0, it.parent.0, it.mode, it.uid, it.gid, it.nlink, it.rdev, it.size);
            let times = [it.atime, it.mtime, it.ctime].map(|time| (time.seconds, time.nanos));
            lines.push(format!("{path} {:?} {numbers:?} {times:?} {artist:?} {hash:x}", it.kind));
            if it.kind == Kind::Directory {
                pending.push((path, ino));
            }
        }
    }
    lines
}

pub async fn list(fs: &Client, dir: Ino) -> Vec<(String, Ino)> {
    let (handle, mut names, mut position) = (fs.opendir(dir).await.unwrap(), Vec::new(), 0);
    loop {
        let page = fs.readdir(handle, position, 100).await.unwrap();
        let Some(last) = page.last() else { break };
        position = last.next;
        names.extend(page.iter().map(|it| String::from_utf8(it.name.to_vec()).unwrap()));
    }
    fs.releasedir(handle);
    let mut entries = Vec::new();
    for name in names.into_iter().filter(|name| name != "." && name != "..") {
        entries.push((name.clone(), find(fs, dir, &name).await));
    }
    entries
}

pub async fn find(fs: &Client, dir: Ino, name: &str) -> Ino {
    let Ok(Some(named)) = fs.lookup(dir, name.as_bytes()).await else { panic!("{name} is missing") };
    named.ino
}

pub async fn read(fs: &Client, ino: Ino) -> larkfs_fs::Result<Bytes> {
    let handle = fs.open(ino, Access::Read).await?;
    let read = fs.read(handle, 0, 2 * MIB).await;
    fs.release(handle);
    Ok(read?.to_bytes())
}

pub async fn save(fs: &Client, dir: Ino, name: &str, contents: Bytes) -> Ino {
    let (named, handle) = fs.create(dir, name.as_bytes(), new(Kind::File), Access::Write).await.unwrap();
    fs.put(handle, Place::At(0), contents).await.unwrap();
    fs.flush(handle, None).await.unwrap();
    fs.release(handle);
    named.ino
}

pub fn new(kind: Kind) -> NewInode {
    NewInode { kind, mode: 0o750, umask: 0, uid: 1001, gid: 1002, rdev: 0, contents: Bytes::new() }
}

/// It compresses well, and no two fragments of it are alike.
pub fn contents(size: usize) -> Bytes {
    (0..size).map(|at| (at % 251) as u8).collect()
}
