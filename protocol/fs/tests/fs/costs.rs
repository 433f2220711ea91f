//! How many calls and recalls small changes cost.

use std::time::Duration;

use larkfs_base::{Bytes, Ino, Timestamp};
use larkfs_fs::{Access, Kind, Place, SetAttr};

use crate::cluster::{LEASE_ENDS, Shorthand, Workstation, cluster, new, noise};

const LONG_AGO: Timestamp = Timestamp { seconds: 7, nanos: 0 };

#[test]
fn a_change_of_mode_and_times_shares_the_commit_of_the_writes_before_it() {
    let (_world, ws) = cluster(51, 5);
    for (name, len) in [("inline", 100), ("small", 100_000), ("large", 20_000_000)] {
        let submits = ws[0].count("client_submits");
        let ino = ws[0].run(async move |fs| {
            let (attr, file) =
                fs.create(Ino::ROOT, name.as_bytes(), new(Kind::File), Access::Write).await.unwrap();
            for offset in (0..len).step_by(1_000_000) {
                fs.put(file, Place::At(offset as u64), noise(1, len.min(1_000_000))).await.unwrap();
            }
            let set = SetAttr { mode: Some(0o600), mtime: Some(LONG_AGO), ..SetAttr::default() };
            fs.setattr(attr.ino, set).await.unwrap().ino
        });
        assert_eq!(ws[0].count("client_submits") - submits, 2, "{name}");
        let seen = ws[1].run(async move |fs| fs.getattr(ino).await).unwrap();
        assert_eq!((seen.size, seen.mode, seen.mtime), (len as u64, 0o600, LONG_AGO));
    }
}

#[test]
fn the_close_after_it_costs_no_call_even_if_the_handle_can_read() {
    let (_world, ws) = cluster(51, 5);
    let submits = ws[0].count("client_submits");
    let file = ws[0].run(async |fs| {
        let (attr, file) = fs.create(Ino::ROOT, b"draft", new(Kind::File), Access::ReadWrite).await.unwrap();
        fs.put(file, Place::At(0), noise(1, 100_000)).await.unwrap();
        fs.setattr(attr.ino, SetAttr { mode: Some(0o600), ..SetAttr::default() }).await.unwrap();
        file
    });
    ws[0].close(file).unwrap();
    assert_eq!(ws[0].count("client_submits") - submits, 2);
}

#[test]
fn a_write_that_comes_after_a_change_of_times_sets_them_again() {
    let (_world, ws) = cluster(52, 5);
    let attr = ws[0].run(async |fs| {
        let (attr, file) = fs.create(Ino::ROOT, b"f", new(Kind::File), Access::Write).await.unwrap();
        let ino = attr.ino;
        fs.put(file, Place::At(0), noise(1, 100_000)).await.unwrap();
        let change = fs.setattr(ino, SetAttr { mtime: Some(LONG_AGO), ..SetAttr::default() });
        let mut change = std::pin::pin!(change);
        assert!(futures::poll!(&mut change).is_pending());
        // The change has been attached by the time that this has an answer, and is still waiting for its segment.
        fs.lookup(Ino::ROOT, b"absent").await.unwrap();
        fs.put(file, Place::At(0), noise(2, 10)).await.unwrap();
        futures::future::try_join(change, fs.fsync(file)).await.unwrap();
        fs.getattr(ino).await.unwrap()
    });
    assert_ne!(attr.mtime, LONG_AGO);
}

#[test]
fn a_node_that_saves_by_rename_in_its_own_directory_soon_stops_asking_about_names() {
    let (_world, ws) = cluster(53, 5);
    let dir = ws[0].mkdir(Ino::ROOT, "layers");
    let save = |number: u32| {
        ws[1].save(dir, &format!("draft{number}"), Bytes::new());
        let (draft, layer) = (format!("draft{number}"), format!("layer{number}"));
        ws[1].run(async move |fs| fs.mv(dir, draft.as_bytes(), dir, layer.as_bytes(), true).await).unwrap();
    };
    (0..20).for_each(save);
    let asks = ws[1].count("client_asks");
    (20..40).for_each(save);
    assert_eq!(ws[1].count("client_asks"), asks);
}

/// The nodes that get a recall while `change` is made.
fn recalled_by(ws: &[Workstation], change: impl FnOnce()) -> Vec<usize> {
    let before: Vec<_> = ws.iter().map(|it| it.count("client_recalls")).collect();
    change();
    (0..ws.len()).filter(|&index| ws[index].count("client_recalls") > before[index]).collect()
}

#[test]
fn only_nodes_that_have_seen_an_inode_hear_of_its_new_owner_or_its_removal_also_after_a_failover() {
    let (world, ws) = cluster(54, 12);
    let manager = ws[0].node.view().map().shards[0].replicas[0].node;
    let (manager, ws): (Vec<_>, Vec<_>) = ws.into_iter().partition(|it| it.node.view().me() == manager);
    let look = |index: usize, name: &'static str| {
        ws[index].run(async move |fs| fs.lookup(Ino::ROOT, name.as_bytes()).await).unwrap();
    };
    let give_away = |ino, uid| {
        ws[0]
            .run(async move |fs| fs.setattr(ino, SetAttr { uid: Some(uid), ..SetAttr::default() }).await)
            .unwrap();
    };
    let [first, file] = ["first", "file"].map(|name| ws[0].save(Ino::ROOT, name, Bytes::new()));
    ws[0].mkdir(Ino::ROOT, "dir");
    (0..ws.len()).for_each(|index| look(index, "first"));
    look(1, "file");
    look(2, "dir");

    // No token outlives the manager, but the kernels' copies do.
    manager[0].computer.lose_power();
    world.run_for(LEASE_ENDS);
    give_away(first, 1);
    world.run_for(Duration::from_secs(1));
    look(3, "file");
    give_away(file, 1);
    assert_eq!(recalled_by(&ws, || give_away(file, 2)), [1, 3]);

    let announced = || ws.iter().map(|it| it.count("manager_orphans_announced")).sum::<u64>();
    let remove = || ws[0].run(async |fs| fs.rmdir(Ino::ROOT, b"dir", None).await).unwrap();
    assert_eq!(recalled_by(&ws, remove), [2]);
    world.run_for(Duration::from_secs(3));
    assert!(announced() <= 2, "{}", announced());
}

#[test]
fn emptying_a_directory_that_another_node_has_cached_takes_few_recalls() {
    let (_world, ws) = cluster(55, 5);
    let dir = ws[0].mkdir(Ino::ROOT, "frames");
    let names = || (100..300).map(|number: u32| number.to_string());
    for name in names() {
        ws[0].save(dir, &name, Bytes::new());
    }
    for name in names() {
        ws[1].run(async move |fs| fs.lookup(dir, name.as_bytes()).await).unwrap();
    }
    let recalls = ws[1].count("client_recalls");
    for name in names() {
        ws[0].run(async move |fs| fs.rm(dir, name.as_bytes()).await).unwrap();
    }
    let recalls = ws[1].count("client_recalls") - recalls;
    assert!(recalls < 20, "{recalls}");
}
