//! A render opens thousands of tiny files, in no order.

use std::time::Duration;

use futures::future::join_all;
use larkfs_base::Ino;
use larkfs_fs::{Access, Client};
use larkfs_world::World;

use crate::cluster::{Shorthand, Workstation, cluster, noise, save, time_of};

const LAYERS: u64 = 3000;
const LAYER_BYTES: usize = 2000;

fn scene(seed: u64) -> (World, Vec<Workstation>, Ino) {
    let (world, ws) = cluster(seed, 5);
    let dir = ws[0].mkdir(Ino::ROOT, "scene");
    for hundred in 0..LAYERS / 100 {
        ws[0].run(async move |fs| {
            let layers = hundred * 100..(hundred + 1) * 100;
            join_all(layers.map(async |it| save(&fs, dir, &it.to_string(), noise(it, LAYER_BYTES)).await))
                .await
        });
    }
    world.run_for(Duration::from_secs(60));
    (world, ws, dir)
}

/// They come in an order that is not the listing's.
async fn load(fs: &Client, dir: Ino, index: u64) {
    let layer = index * 1237 % LAYERS;
    let found = fs.lookup(dir, layer.to_string().as_bytes()).await.unwrap().unwrap();
    let handle = fs.open(found.ino, Access::Read).await.unwrap();
    assert!(fs.read(handle, 0, 4096).await.unwrap().to_bytes() == noise(layer, LAYER_BYTES));
    fs.release(handle);
}

#[test]
fn a_reader_asks_one_question_for_thirty_files_and_still_sees_later_changes() {
    let (world, ws, dir) = scene(1);
    let before = ws[3].calls();
    let took = time_of(&world, || {
        ws[3].run(async move |fs| {
            for index in 0..LAYERS {
                load(&fs, dir, index).await
            }
        })
    });
    let calls = ws[3].calls() - before;
    println!("{calls} calls in {took:?}");
    assert!(calls <= LAYERS / 30);

    let find = |name: &'static str| ws[3].run(async move |fs| fs.lookup(dir, name.as_bytes()).await).unwrap();
    ws[1].close(ws[1].open_emptied(find("999").unwrap().ino)).unwrap();
    assert_eq!(find("999").unwrap().size, 0);
    ws[1].run(async move |fs| fs.mv(dir, b"998", dir, b"new", false).await).unwrap();
    assert_eq!(["998", "new"].map(|it| find(it).is_some()), [false, true]);
}

#[test]
fn a_reader_that_picks_a_few_or_takes_its_time_gets_only_one_page() {
    let (world, ws, dir) = scene(2);
    for (reader, count, pause) in [(&ws[3], 12, Duration::ZERO), (&ws[4], 60, Duration::from_millis(100))] {
        let before = reader.calls();
        for index in 0..count {
            reader.run(async move |fs| load(&fs, dir, index).await);
            world.run_for(pause);
        }
        let before = (before, reader.calls());
        // The second page would have had this one.
        reader.run(async move |fs| fs.lookup(dir, b"1150").await).unwrap();
        assert!(before.1 - before.0 <= 2 * count + 2 && reader.calls() > before.1);
    }
}

#[test]
fn a_long_listing_takes_few_questions_while_frames_are_being_added() {
    let (world, ws, dir) = scene(7);
    let list = |reader: &Workstation| {
        let before = reader.calls();
        reader.run(async move |fs| {
            let (handle, mut offset) = (fs.opendir(dir).await.unwrap(), 2);
            while let entries @ [.., last] = &fs.readdir(handle, offset, 100).await.unwrap()[..] {
                for entry in entries {
                    fs.lookup(dir, &entry.name).await.unwrap().unwrap();
                }
                offset = last.next;
            }
            fs.releasedir(handle)
        });
        reader.calls() - before
    };
    for frame in ["first", "second", "third"] {
        assert!(list(&ws[3]) <= LAYERS / 30);
        ws[0].save(dir, frame, noise(0, 10));
        world.run_for(Duration::from_secs(3));
    }
    assert!(list(&ws[4]) <= LAYERS / 30);
}
