//! Records the disks of a small cluster that holds every kind of record: once after a clean stop, and once after a power
//! cut amid changes. Its argument is the start of both files' names. See CONTRIBUTING.md.

mod studio;

use std::process::Command;
use std::time::Duration;

use larkfs_base::{Bytes, Epoch, Ino, KIB, codec};
use larkfs_fs::{
    Access, Attr, Client, Kind, Lock, LockFamily, LockOwner, NewInode, Place, SetAttr, XattrMode,
};
use larkfs_map::Order;
use larkfs_node::{Node, Verdict};
use larkfs_world::{Computer, World};
use studio::*;

const NODES: usize = 5;

type Ending = fn(&World, &[Computer], &[Node]);

fn main() -> std::io::Result<()> {
    let prefix = std::env::args().nth(1).expect("the start of the files' names");
    for (name, end) in [("stopped", stop as Ending), ("cut", cut_power)] {
        let world = World::new(1);
        let computers = world.add_computers(NODES);
        let mut nodes = start(&world, &computers);
        wait_for(Verdict::Ok, &computers[0], &nodes[0]);
        computers[0].run(fill(nodes[0].fs()));
        computers[0].run(make_history(nodes[0].clone()));
        nodes[4] = crash_amid_a_save(&world, &computers, nodes[4].fs());
        // The cleaner moves what is left of the truncated files, and fences off the unfinished save.
        world.run_for(Duration::from_secs(1800));
        let fs = nodes[1].fs();
        let description = computers[1].run(async move { describe(&fs).await });
        end(&world, &computers, &nodes);
        let recording: Recording = (description, computers.iter().map(files_of).collect());
        let path = format!("{prefix}-{name}");
        std::fs::write(&path, codec::encode(&recording))?;
        assert!(Command::new("xz").args(["-9e", &path]).status()?.success());
    }
    Ok(())
}

async fn make(fs: &Client, dir: Ino, name: &str, inode: NewInode) -> Ino {
    fs.make(dir, name.as_bytes(), inode).await.unwrap().ino
}

async fn fill(fs: Client) {
    let dir = make(&fs, Ino::ROOT, "shot", new(Kind::Directory)).await;
    make(&fs, dir, "link", NewInode { contents: "target".into(), ..new(Kind::Symlink) }).await;
    make(&fs, dir, "pipe", new(Kind::Fifo)).await;
    make(&fs, dir, "device", NewInode { rdev: 0x103, ..new(Kind::CharDevice) }).await;
    // One lives in its inode, one is stored as three copies, and one has parity.
    for size in [100, 20 * KIB, 700 * KIB] {
        let ino = save(&fs, dir, &format!("scène {size}"), contents(size)).await;
        fs.setxattr(ino, b"user.artist", b"ada", XattrMode::Create).await.unwrap();
        fs.link(ino, Ino::ROOT, size.to_string().as_bytes()).await.unwrap();
    }
    leave_garbage(&fs, dir).await;
}

async fn make_history(node: Node) {
    let (fs, history) = (node.fs(), node.history());
    let (dir, mut files) = (make(&fs, Ino::ROOT, MONDAY, new(Kind::Directory)).await, Vec::new());
    for size in MONDAYS_SIZES {
        files.push(save(&fs, dir, &size.to_string(), contents(size)).await);
    }
    history.mark_as_scratch(make(&fs, dir, "frames", new(Kind::Directory)).await).await.unwrap();
    history.order(Order::Quota(dir, Some(1 << 30))).await.unwrap();
    history.order(Order::Reserve(Some(RESERVE_PERCENT))).await.unwrap();
    let snapshot = history.take(Some(MONDAY.into()), true).await.unwrap();
    history.order(Order::NoteBackup(snapshot)).await.unwrap();
    fs.unlink(dir, MONDAYS_SIZES[1].to_string().as_bytes()).await.unwrap();
    for ino in [files[0], files[2]] {
        fs.setattr(ino, SetAttr { size: Some(7), ..SetAttr::default() }).await.unwrap();
    }
}

async fn leave_garbage(fs: &Client, dir: Ino) {
    for number in 0..12 {
        let ino = save(fs, dir, &format!("cut short {number}"), contents(400 * KIB)).await;
        for size in [9000, 30_000] {
            fs.setattr(ino, SetAttr { size: Some(size), ..SetAttr::default() }).await.unwrap();
        }
    }
}

fn crash_amid_a_save(world: &World, computers: &[Computer], fs: Client) -> Node {
    computers[4].run(async move {
        let (_, handle) = fs.create(Ino::ROOT, b"unfinished", new(Kind::File), Access::Write).await.unwrap();
        fs.put(handle, Place::At(0), contents(2200 * KIB)).await.unwrap();
    });
    world.run_for(Duration::from_millis(100));
    computers[4].restart();
    start(world, &computers[4..]).remove(0)
}

/// With a file whose every copy is damaged, and a node that has died earlier.
fn stop(world: &World, computers: &[Computer], nodes: &[Node]) {
    let (fs, block) = (nodes[0].fs(), [0xd0; 4 * KIB]);
    let doomed = Bytes::from(block.repeat(5));
    let ino =
        computers[0].run(async move { save(&fs, Ino::ROOT, &format!("{UNSETTLED}lost"), doomed).await });
    for computer in computers {
        let file = computer.disk().mount().open("fragments").unwrap();
        for (at, _) in files_of(computer)["fragments"].chunks(4 * KIB).enumerate().filter(|it| it.1 == block)
        {
            file.write_at((at * 4 * KIB) as u64, &[b"damage"]).and_then(|()| file.sync()).unwrap();
        }
    }
    let fs = nodes[1].fs();
    computers[1].run_within(Duration::from_secs(60), async move { drop(read(&fs, ino).await) });
    // Only on crowded disks do shards record what a dead node had open.
    let fs = nodes[4].fs();
    computers[4].run(async move { fs.open(find(&fs, Ino::ROOT, "100").await, Access::Read).await.unwrap() });
    computers.iter().for_each(|it| it.disk().set_capacity(it.disk().used_bytes() + 3000 * KIB as u64));
    world.run_for(Duration::from_secs(60));
    computers[4].kill();
    world.run_for(Duration::from_secs(30));
    for (computer, node) in computers[..4].iter().zip(nodes.iter().cloned()) {
        computer.run(async move { node.stop().await });
        computer.kill();
    }
}

/// A file of so many extents that a change of all of them takes several commits.
async fn save_sieve(fs: &Client, name: &str) -> Ino {
    let name = format!("{UNSETTLED}{name}");
    let (named, handle) =
        fs.create(Ino::ROOT, name.as_bytes(), new(Kind::File), Access::Write).await.unwrap();
    for at in 0..SIEVE_EXTENTS as u64 {
        fs.put(handle, Place::At(2 * at), "x".into()).await.unwrap();
    }
    fs.fsync(handle).await.unwrap();
    fs.release(handle);
    named.ino
}

/// Returns the snapshot that has its contents, and the file as it is now.
async fn empty_a_sieve(node: Node) -> (Epoch, Attr) {
    let fs = node.fs();
    let ino = save_sieve(&fs, "restored").await;
    let snapshot = node.history().take(None, true).await.unwrap();
    (snapshot, fs.setattr(ino, SetAttr { size: Some(0), ..SetAttr::default() }).await.unwrap())
}

/// Amid transactions, a move of the cleaner's, a large truncation and a restore in place, with a lock held, a deleted file
/// open, and a write unsaved.
fn cut_power(world: &World, computers: &[Computer], nodes: &[Node]) {
    let courts = [1, 2].map(|at| {
        let (fs, name) = (nodes[at].fs(), format!("{UNSETTLED}court-{at}"));
        computers[at].run(async move { make(&fs, Ino::ROOT, &name, new(Kind::Directory)).await })
    });
    assert_ne!(courts[0].shard(), courts[1].shard());
    let (snapshot, emptied) = computers[1].run(empty_a_sieve(nodes[1].clone()));
    let fs = nodes[0].fs();
    let (sieve, handle) = computers[0].run(async move {
        let sieve = save_sieve(&fs, "sieve").await;
        let deleted = save(&fs, Ino::ROOT, "deleted", contents(20 * KIB)).await;
        fs.open(deleted, Access::Read).await.unwrap();
        fs.unlink(Ino::ROOT, b"deleted").await.unwrap();
        let locked = save(&fs, Ino::ROOT, &format!("{UNSETTLED}locked"), contents(100)).await;
        let handle = fs.open(locked, Access::Write).await.unwrap();
        let owner = LockOwner { family: LockFamily::Fcntl, id: 1 };
        fs.lock(handle, Lock { owner, range: 0..10, exclusive: true, pid: 7 }, false).await.unwrap();
        leave_garbage(&fs, make(&fs, Ino::ROOT, &format!("{UNSETTLED}garbage"), new(Kind::Directory)).await)
            .await;
        (sieve, handle)
    });
    let moves = |it: &Computer| it.host().meters().read().counters.get("cleaner_segments_compacted").copied();
    let earlier_moves = Vec::from_iter(computers.iter().map(moves));
    assert!(world.run_until(Duration::from_secs(600), || Vec::from_iter(computers.iter().map(moves))
        != earlier_moves));
    for ball in 0..BALLS {
        let (fs, name) = (nodes[ball % NODES].fs(), ball.to_string());
        drop(computers[ball % NODES].spawn(async move {
            make(&fs, courts[0], &name, new(if ball < 2 { Kind::Directory } else { Kind::File })).await;
            for turn in 0.. {
                let (from, to) = (courts[turn % 2], courts[(turn + 1) % 2]);
                fs.mv(from, name.as_bytes(), to, name.as_bytes(), false).await.unwrap();
            }
        }));
    }
    let fs = nodes[3].fs();
    drop(computers[3].spawn(async move {
        for number in 0.. {
            make(&fs, Ino::ROOT, &format!("{UNSETTLED}new-{number}"), new(Kind::Directory)).await;
        }
    }));
    world.run_for(Duration::from_millis(150));
    let node = nodes[1].clone();
    drop(computers[1].spawn(async move { node.history().revert(snapshot, &emptied).await }));
    let fs = nodes[0].fs();
    computers[0].run(async move {
        fs.put(handle, Place::At(100), "unsaved".into()).await.unwrap();
        let emptied = save(&fs, Ino::ROOT, &format!("{UNSETTLED}emptied"), contents(20 * KIB)).await;
        fs.setattr(emptied, SetAttr { size: Some(0), ..SetAttr::default() }).await.unwrap();
        fs.setattr(sieve, SetAttr { size: Some(3), ..SetAttr::default() }).await.unwrap();
    });
    computers.iter().for_each(Computer::lose_power);
}
