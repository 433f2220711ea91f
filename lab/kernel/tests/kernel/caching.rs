//! What the kernel answers by itself, and that it stops when a token or the lease goes.

use std::time::Duration;

use larkfs_fs::Refusal;
use larkfs_vfs::{AccessMode, RenameMode};
use larkfs_world::World;

use crate::cluster::{ARTIST, LEASE_ENDS, Workstation, cluster, flags, mode};

/// Uses the path until the kernel has all of it.
fn warm(world: &World, station: &Workstation, path: &'static str) {
    let is_cached = || {
        world.run_for(Duration::from_millis(10));
        let before = station.linux.requests();
        station.run(async move |it| it.stat(path).await.unwrap());
        station.linux.requests() == before
    };
    assert!((0..8).any(|_| is_cached()), "the kernel goes on asking about {path}");
}

fn make_tree(station: &Workstation) {
    station.run(async |it| {
        it.mkdir("show").await.unwrap();
        it.mkdir("show/shot").await.unwrap();
    });
    station.save("show/shot/scene", "first");
}

#[test]
fn warm_reads_send_no_request() {
    let (_world, [writer, reader, ..]) = cluster();
    writer.save("pack", vec![7; 100_000]);
    let file = reader.open("pack");
    reader.on(&file, async |it| it.read(0, 200_000).await.unwrap());
    let before = reader.linux.requests();
    assert_eq!(reader.on(&file, async |it| it.read(0, 200_000).await.unwrap()), vec![7; 100_000]);
    assert_eq!(reader.linux.requests(), before);
}

#[test]
fn a_cached_name_goes_before_its_removal_returns() {
    let (world, [writer, reader, ..]) = cluster();
    make_tree(&writer);
    warm(&world, &reader, "show/shot/scene");
    writer.run(async |it| it.unlink("show/shot/scene").await.unwrap());
    assert_eq!(reader.run(async |it| it.stat("show/shot/scene").await), Err(Refusal::NotFound.into()));
}

/// The reader lists the frames, and then looks at them until its kernel has them all. Returns a count of the requests of another look.
fn warm_frames<'a>(
    world: &World,
    writer: &Workstation,
    reader: &'a Workstation,
    count: usize,
) -> impl Fn() -> u64 + use<'a> {
    writer.run(async move |it| {
        it.mkdir("frames").await.unwrap();
        for frame in 0..count {
            let file = it.create(&format!("frames/{frame}"), flags(AccessMode::WriteOnly)).await.unwrap();
            file.close().await.unwrap();
        }
    });
    reader.run(async |it| it.list("frames").await.unwrap());
    let look = move || {
        let before = reader.linux.requests();
        reader.run(async move |it| {
            for frame in 0..count {
                it.stat(&format!("frames/{frame}")).await.unwrap();
            }
        });
        reader.linux.requests() - before
    };
    let is_cached = |_| {
        world.run_for(Duration::from_millis(100));
        look() == 0
    };
    assert!((0..8).any(is_cached));
    look
}

#[test]
fn one_new_frame_leaves_the_others_of_a_large_directory_cached() {
    let (world, [writer, reader, ..]) = cluster();
    let look = warm_frames(&world, &writer, &reader, 300);
    writer.save("frames/new", "frame");
    let requests = look();
    assert!(requests < 300 / 10, "{requests}");
    assert_eq!(
        reader.run(async |it| it.list("frames").await.unwrap()).iter().filter(|it| *it == "new").count(),
        1
    );
}

#[test]
fn a_listed_name_goes_before_its_change_returns() {
    for count in [5, 300] {
        let (world, [writer, reader, ..]) = cluster();
        let _look = warm_frames(&world, &writer, &reader, count);
        let find = |path| reader.run(async move |it| it.stat(path).await.map(|attr| attr.ino));
        let moved = find("frames/2");
        writer.run(async |it| it.rename("frames/2", "frames/3", RenameMode::Replace).await.unwrap());
        assert_eq!([find("frames/2"), find("frames/3")], [Err(Refusal::NotFound.into()), moved]);
        writer.run(async |it| it.unlink("frames/1").await.unwrap());
        assert_eq!(find("frames/1"), Err(Refusal::NotFound.into()));
        reader.run(async |it| it.unlink("frames/4").await.unwrap());
        assert_eq!(find("frames/4"), Err(Refusal::NotFound.into()));
    }
}

#[test]
fn a_cached_right_goes_before_its_chmod_returns() {
    let (world, [writer, reader, ..]) = cluster();
    make_tree(&writer);
    warm(&world, &reader, "show/shot/scene");
    writer.run(async |it| it.set_attr("show", mode(0o700)).await.unwrap());
    assert_eq!(
        reader.run_as(ARTIST, async |it| it.stat("show/shot/scene").await),
        Err(Refusal::Denied.into())
    );
}

#[test]
fn a_node_that_is_cut_off_shows_nothing_old() {
    let (world, [writer, .., reader]) = cluster();
    make_tree(&writer);
    let file = reader.open("show/shot/scene");
    reader.on(&file, async |it| it.load(0, 5).await.unwrap());
    warm(&world, &reader, "show/shot/scene");

    world.isolate(&reader.computer);
    writer.overwrite("show/shot/scene", "second");
    writer.run(async |it| it.unlink("show/shot/scene").await.unwrap());
    let (program, [read, mapped, sent]) = (reader.linux.program(0), [(); 3].map(|()| file.clone()));
    let found = reader.computer.spawn(async move { program.stat("show/shot/scene").await });
    let contents = [
        reader.computer.spawn(async move { read.read(0, 6).await.unwrap() }),
        reader.computer.spawn(async move { mapped.load(0, 6).await.unwrap() }),
        reader.computer.spawn(async move { sent.send(0, 6).await.unwrap() }),
    ];
    world.run_for(LEASE_ENDS);
    world.heal();
    world.run_for(LEASE_ENDS);
    assert_eq!(found.take(), Some(Err(Refusal::NotFound.into())));
    assert_eq!(contents.map(|it| it.take().expect("it hangs")), [b"second"; 3]);
}

/// N211. `tar` takes a file to have changed under it unless these agree.
#[test]
fn a_reader_gets_the_same_attributes_before_and_after_it_reads_an_earlier_write() {
    let (_world, [artist, backup, ..]) = cluster();
    artist.save("scene", "old");
    let _still_open = artist.run(async |it| {
        let file = it.open("scene", flags(AccessMode::WriteOnly)).await.unwrap();
        file.write(0, "newer").await.map(|()| file).unwrap()
    });
    let [before, after] = backup.on(&backup.open("scene"), async |file| {
        let before = file.stat().await.unwrap();
        assert_eq!(file.read(0, 9).await.unwrap(), b"newer");
        [before, file.stat().await.unwrap()].map(|it| (it.size, it.mtime, it.ctime))
    });
    assert_eq!(before, after);
}
