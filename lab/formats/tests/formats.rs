//! See the crate's own comment for what to do when one of these fails.

use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::codec;
use larkfs_base::{Bytes, DiskFormat, Ino, KIB, Level, MIB};
use larkfs_client::{Access, Client, Kind, Lookup, NewInode, NoKernel, Place, XattrMode};
use larkfs_formats::{Source, recorded, workspace};
use larkfs_node::{Config, Entry, JoinError, Node, Settings, StartError, Verdict};
use larkfs_world::{Computer, World};
use serde::Serialize;

const NODES: usize = 5;
/// One file lives in its inode, one is stored as three copies, and one has parity.
const FILE_SIZES: [usize; 3] = [100, 20 * KIB, 700 * KIB];

#[test]
fn no_layout_of_a_released_level_has_changed() {
    let source = Source::read(&workspace());
    for (level, record) in source.released() {
        let changed = source.changed(level, &record);
        assert!(
            changed.is_empty(),
            "level {level} stores or sends these, and the source no longer has them. \
             protocol/base/src/codec.rs says how to change a type.\n\n{}",
            changed.join("\n\n")
        );
    }
    assert!(source.released().any(|(level, _)| level == Level::UNMARKED.0));
    assert_eq!(source.newest_level(), Level::NEWEST.0);
}

#[test]
fn the_codec_encodes_each_kind_of_value_as_it_always_has() {
    #[derive(Serialize)]
    enum Variant {
        Unit,
        Tuple(u8, bool),
        Fields { range: std::ops::Range<u64> },
    }
    let address = |text: &str| text.parse::<std::net::SocketAddr>().unwrap();
    let golden: [(Vec<u8>, &[u8]); 9] = [
        (codec::encode(&(200u8, 300u16, 70_000u32, -3i64)), &[200, 172, 2, 240, 162, 4, 5]),
        (
            codec::encode(&(1u128 << 70, 1.5f32)),
            &[128, 128, 128, 128, 128, 128, 128, 128, 128, 128, 1, 0, 0, 192, 63],
        ),
        (
            codec::encode(&(None::<u8>, Some(7u8), Ok::<u8, u8>(8), Err::<u8, u8>(9), ())),
            &[0, 1, 7, 0, 8, 1, 9],
        ),
        (
            codec::encode(&("ab", Bytes::from_static(&[1, 2]), [3u8, 4], vec![5u16])),
            &[2, 97, 98, 2, 1, 2, 3, 4, 1, 5],
        ),
        (codec::encode(&BTreeMap::from([(2u8, 3u8), (0, 1)])), &[2, 0, 1, 2, 3]),
        (
            codec::encode(&[Variant::Unit, Variant::Tuple(4, true), Variant::Fields { range: 5..6 }]),
            &[0, 1, 4, 1, 2, 5, 6],
        ),
        (codec::encode(&Duration::new(1, 2)), &[1, 2]),
        (codec::encode(&address("10.0.0.1:300")), &[0, 10, 0, 0, 1, 172, 2]),
        (codec::encode(&address("[::1]:1")), &[1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1]),
    ];
    golden.iter().for_each(|(encoded, expected)| assert_eq!(encoded, expected));
}

/// Each node's files, by name.
type Disks = Vec<BTreeMap<String, Bytes>>;

#[test]
fn the_disks_of_this_disk_version_still_give_back_their_files() {
    let compressed = recorded("cluster-4.deflate", || {
        miniz_oxide::deflate::compress_to_vec(&codec::encode(&fill_a_cluster()), 9)
    });
    let world = World::new(1);
    let computers = computers_with(&world, &unpack(&compressed));
    let nodes = start(&world, &computers);
    // What is read after this has come through the recorded parity.
    computers[..2].iter().for_each(Computer::kill);
    let fs = nodes[2].client();
    computers[2].run(async move {
        let dir = find(&fs, Ino::ROOT, "shot").await;
        for size in FILE_SIZES {
            let ino = find(&fs, dir, &size.to_string()).await;
            let handle = fs.open(ino, Access::Read).await.unwrap();
            assert!(
                fs.read(handle, 0, 2 * MIB).await.unwrap().to_bytes()
                    == [vec![0; 10], contents(size)].concat()
            );
            assert_eq!(fs.getxattr(ino, b"user.artist").await.unwrap(), "ada");
            let attr = fs.getattr(ino).await.unwrap().attr;
            assert_eq!((attr.mode, attr.uid, attr.gid, attr.nlink), (0o750, 1001, 1002, 1));
        }
        assert_eq!(fs.readlink(find(&fs, dir, "link").await).await.unwrap(), "target");
    });
}

#[test]
fn the_disks_of_the_former_version_are_refused_and_left_untouched() {
    let disks = unpack(&recorded("cluster-3.deflate", || unreachable!("only that version could make it")));
    for is_founder in [false, true] {
        let world = World::new(1);
        let computers = computers_with(&world, &disks);
        for (computer, files) in computers.iter().zip(&disks) {
            let entry = if is_founder { Entry::New } else { Entry::Join(vec![computers[0].address()]) };
            let (rpc, config) = (computer.rpc(), Config::new(Settings::new(entry, "ws", 1 << 30), 4 * MIB));
            let started =
                computer.run(async move { Node::start(&rpc, config, std::rc::Rc::new(NoKernel)).await });
            assert!(matches!(started, Err(StartError::Join(JoinError::OtherFormat(DiskFormat(3))))));
            world.run_for(Duration::from_secs(30));
            assert!(files_of(computer) == *files, "the disk was changed");
        }
    }
}

fn unpack(compressed: &[u8]) -> Disks {
    codec::decode(&miniz_oxide::inflate::decompress_to_vec(compressed).unwrap()).unwrap()
}

fn computers_with(world: &World, disks: &Disks) -> Vec<Computer> {
    let computers = world.add_computers(NODES);
    for (computer, files) in computers.iter().zip(disks) {
        let disk = computer.disk().mount();
        for (name, bytes) in files {
            let file = disk.open(name).unwrap();
            file.write_at(0, &[bytes]).and_then(|()| file.sync()).unwrap();
        }
        disk.sync_names().unwrap();
    }
    computers
}

fn fill_a_cluster() -> Disks {
    let world = World::new(1);
    let computers = world.add_computers(NODES);
    let fs = start(&world, &computers)[0].client();
    let new =
        |kind, contents| NewInode { kind, mode: 0o750, umask: 0, uid: 1001, gid: 1002, rdev: 0, contents };
    computers[0].run(async move {
        let dir =
            fs.make(Ino::ROOT, b"shot", new(Kind::Directory, Bytes::new())).await.unwrap().stat.attr.ino;
        fs.make(dir, b"link", new(Kind::Symlink, "target".into())).await.unwrap();
        for size in FILE_SIZES {
            let (named, handle) =
                fs.create(dir, size.to_string().as_bytes(), new(Kind::File, Bytes::new())).await.unwrap();
            fs.write(handle, Place::At(10), contents(size).into()).await.unwrap();
            fs.flush(handle, None).await.unwrap();
            fs.setxattr(named.stat.attr.ino, b"user.artist", b"ada", XattrMode::Create).await.unwrap();
        }
    });
    world.run_for(Duration::from_secs(2));
    computers.iter().map(files_of).collect()
}

/// Kills the computer's node first.
fn files_of(computer: &Computer) -> BTreeMap<String, Bytes> {
    computer.kill();
    let disk = computer.disk().mount();
    let read = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        (name, bytes.into())
    };
    disk.list().unwrap().into_iter().map(read).collect()
}

fn start(world: &World, computers: &[Computer]) -> Vec<Node> {
    let start = |computer: &Computer| {
        let entry =
            if computer.index() == 0 { Entry::New } else { Entry::Join(vec![computers[0].address()]) };
        let config = Config::new(Settings::new(entry, format!("ws{}", computer.index()), 1 << 30), 4 * MIB);
        let rpc = computer.rpc();
        computer.spawn(async move { Node::start(&rpc, config, std::rc::Rc::new(NoKernel)).await.unwrap() })
    };
    let starting: Vec<_> = computers.iter().map(start).collect();
    assert!(world.run_until(Duration::from_secs(60), || starting.iter().all(|node| node.is_ready())));
    let nodes: Vec<Node> = starting.iter().filter_map(|node| node.take()).collect();
    let (node, host) = (nodes[0].clone(), computers[0].host());
    computers[0].run(async move {
        while node.status().await.health != Verdict::Ok {
            host.sleep(Duration::from_millis(200)).await;
        }
    });
    nodes
}

async fn find(fs: &Client, dir: Ino, name: &str) -> Ino {
    let Ok(Lookup::Found(named)) = fs.lookup(dir, name.as_bytes()).await else { panic!("{name} is missing") };
    named.stat.attr.ino
}

/// It compresses well, and no two fragments of it are alike.
fn contents(size: usize) -> Vec<u8> {
    (0..size).map(|at| (at % 251) as u8).collect()
}
