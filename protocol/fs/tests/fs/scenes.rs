//! A render opens thousands of tiny files, in no order.

use std::time::Duration;

use futures::future::join_all;
use larkfs_base::Ino;
use larkfs_fs::{Access, Client};
use larkfs_world::World;

use crate::cluster::{Shorthand, Workstation, cluster, manager_and_others, noise, save, time_of};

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

const ASSETS: u64 = 100;
const LAYERS_PER_ASSET: u64 = 10;

/// A directory for each asset.
fn assets(seed: u64) -> (World, Vec<Workstation>, Ino) {
    let (world, ws) = cluster(seed, 5);
    let top = ws[0].mkdir(Ino::ROOT, "assets");
    for asset in 0..ASSETS {
        let dir = ws[0].mkdir(top, &asset.to_string());
        ws[0].run(async move |fs| {
            join_all(
                (0..LAYERS_PER_ASSET).map(async |it| save(&fs, dir, &it.to_string(), noise(it, 200)).await),
            )
            .await
        });
    }
    world.run_for(Duration::from_secs(60));
    (world, ws, top)
}

async fn walk(fs: &Client, top: Ino, path: &[u64]) -> Ino {
    let mut found = top;
    for name in path {
        found = fs.lookup(found, name.to_string().as_bytes()).await.unwrap().unwrap().ino;
    }
    found
}

/// Returns the calls that it takes to find these layers of each asset.
fn visit(reader: &Workstation, top: Ino, layers: std::ops::Range<u64>) -> u64 {
    let before = reader.calls();
    reader.run(async move |fs| {
        for layer in layers {
            for asset in 0..ASSETS {
                walk(&fs, top, &[asset, layer]).await;
            }
        }
    });
    reader.calls() - before
}

/// How long the artist takes to overwrite a file, just after the render's machine has been cut off.
fn time_of_save_without(world: &World, render: &Workstation, artist: &Workstation, file: Ino) -> Duration {
    world.isolate(&render.computer);
    time_of(world, || artist.close(artist.open_emptied(file)).unwrap())
}

fn bystander(ws: &[Workstation], file: Ino) -> &Workstation {
    let manager = manager_and_others(ws, file).0.node.view().me();
    ws.iter().rev().find(|it| it.node.view().me() != manager).unwrap()
}

#[test]
fn a_scene_of_many_directories_takes_little_more_than_one_question_for_each() {
    let (world, ws, top) = assets(3);
    let calls = visit(&ws[3], top, 0..LAYERS_PER_ASSET);
    println!("{calls} calls");
    assert!(calls <= ASSETS * 5 / 4);
    world.run_for(Duration::from_secs(5));
    assert_eq!(visit(&ws[3], top, 0..LAYERS_PER_ASSET), 0);
}

#[test]
fn a_render_that_comes_back_for_more_layers_gets_them_in_bulk_again() {
    let (world, ws, top) = assets(4);
    visit(&ws[3], top, 0..1);
    world.run_for(Duration::from_secs(5));
    assert_eq!(visit(&ws[3], top, 0..1), 0);
    assert!(visit(&ws[3], top, 1..LAYERS_PER_ASSET) <= ASSETS * 3 / 2);
}

#[test]
fn a_save_does_not_wait_for_a_dead_render_that_has_opened_only_the_file_beside_it() {
    let (world, ws, top) = assets(5);
    let [file, its_like] = [70, 71].map(|asset| ws[0].run(async move |fs| walk(&fs, top, &[asset, 5]).await));
    let render = bystander(&ws, file);
    visit(render, top, 0..1);
    assert!(render.run(async move |fs| fs.cached_attr(its_like)).is_some());
    world.run_for(Duration::from_secs(3));
    assert!(time_of_save_without(&world, render, &ws[0], file) < Duration::from_millis(100));
}

#[test]
fn nor_for_one_that_has_fetched_its_page_in_a_storm() {
    let (world, ws, dir) = scene(6);
    let [file, its_like] =
        [1, 2].map(|last| ws[0].run(async move |fs| walk(&fs, dir, &[LAYERS - last * 1237]).await));
    let render = bystander(&ws, file);
    let load_a_third = || {
        let before = render.calls();
        render.run(async move |fs| {
            for index in 0..LAYERS / 3 {
                load(&fs, dir, index).await
            }
        });
        render.calls() - before
    };
    load_a_third();
    assert!(render.run(async move |fs| fs.cached_attr(its_like)).is_some());
    world.run_for(Duration::from_secs(3));
    assert_eq!(load_a_third(), 0);
    assert!(time_of_save_without(&world, render, &ws[0], file) < Duration::from_millis(100));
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

#[test]
fn a_directory_that_paths_only_lead_through_is_listed_without_its_files() {
    let (world, ws, dir) = scene(6);
    for shot in ["a", "b"] {
        ws[0].mkdir(dir, shot);
    }
    let find = |by: &Workstation, name: &'static str| {
        world.run_for(Duration::from_secs(1));
        by.run(async move |fs| fs.lookup(dir, name.as_bytes()).await).unwrap().unwrap().ino
    };
    let unasked = find(&ws[0], "100");
    for (reader, name, gets_files) in [(&ws[3], "0", true), (&ws[4], "a", false)] {
        // The third name that it has to ask for brings a listing.
        for name in ["5", name, name, "b"] {
            find(reader, name);
        }
        assert_eq!(reader.run(async move |fs| fs.cached_attr(unasked)).is_some(), gets_files);
    }
}
