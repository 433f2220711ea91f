//! Mappings and `sendfile` ask nothing, and must see other machines' changes all the same.

use std::time::Duration;

use larkfs_kernel::{BusError, Settings};
use larkfs_vfs::{AccessMode, AttrChange, OpenFlags};

use crate::cluster::{Workstation, cluster, cluster_with, flags, for_each_seed_with};

#[test]
fn a_mapping_shows_a_save_as_soon_as_that_has_returned() {
    let (_world, [writer, reader, ..]) = cluster();
    writer.save("scene", "first");
    let file = reader.open("scene");
    assert_eq!(reader.on(&file, async |it| it.load(0, 5).await).unwrap(), b"first");
    writer.overwrite("scene", "later");
    assert_eq!(reader.on(&file, async |it| it.load(0, 5).await).unwrap(), b"later");
}

#[test]
fn a_copy_goes_on_past_the_old_end() {
    let (_world, [writer, reader, ..]) = cluster();
    writer.save("log", "one ");
    let file = reader.open("log");
    assert_eq!(reader.on(&file, async |it| it.send(0, 100).await).unwrap(), b"one ");
    for (end, record) in [(4, "two "), (8, "three")] {
        writer.append("log", record);
        assert_eq!(reader.on(&file, async move |it| it.send(end, 100).await).unwrap(), record.as_bytes());
    }
}

/// The writer does not wait for ever for a kernel to take the new size.
#[test]
fn a_copy_goes_on_past_the_old_end_though_its_node_gets_no_core_for_seconds() {
    const PAGE: usize = 4096;
    let stall_max = Duration::from_secs(5);
    let (_world, [writer, reader, ..]) = cluster_with(Settings { seed: 0, is_recent: true, stall_max });
    writer.save("log", [1; PAGE]);
    let file = reader.open("log");
    for end in (PAGE..).step_by(PAGE).take(100) {
        writer.append("log", [1; PAGE]);
        assert_eq!(reader.on(&file, async move |it| it.send(end as u64, PAGE).await).unwrap().len(), PAGE);
    }
}

#[test]
fn a_mapping_ends_where_another_machine_has_cut_its_file() {
    let (_world, [writer, reader, ..]) = cluster();
    writer.save("cache", vec![1; 10_000]);
    let file = reader.open("cache");
    reader.on(&file, async |it| it.load(0, 10_000).await).unwrap();
    writer.save("cache", [2; 3]);
    assert_eq!(reader.on(&file, async |it| it.load(9000, 1).await), Err(BusError));
    assert_eq!(reader.on(&file, async |it| it.send(0, 10_000).await).unwrap(), [2; 3]);
}

/// N410.
#[test]
fn a_kernel_that_discards_the_answers_of_a_cut_has_its_size_when_the_truncation_returns() {
    for (size, discarded) in [(0, 1), (0, 3), (10, 3)] {
        let (_world, [writer, reader, ..]) = cluster();
        writer.save("log", [1; 9000]);
        let _file = reader.open("log");
        let others = reader.linux.total_size() - 9000;
        reader.linux.overtake_refreshes(discarded);
        let cut = AttrChange { size: Some(size), ..AttrChange::default() };
        writer.run(async move |it| it.set_attr("log", cut).await.unwrap());
        assert_eq!(reader.linux.total_size() - others, size);
    }
}

#[test]
fn the_pages_of_a_closed_file_are_kept_only_if_it_has_not_changed() {
    let (_world, [writer, reader, ..]) = cluster();
    let read = || {
        let before = reader.computer.host().meters().count("client_read_bytes");
        let bytes = reader.run(async |it| {
            let file = it.open("texture", Default::default()).await.unwrap();
            (file.load(0, 5).await.unwrap(), file.close().await.unwrap()).0
        });
        (bytes, reader.computer.host().meters().count("client_read_bytes") - before)
    };
    writer.save("texture", "first");
    assert_eq!([read(), read()], [(b"first".to_vec(), 5), (b"first".to_vec(), 0)]);
    writer.overwrite("texture", "later");
    assert_eq!(read(), (b"later".to_vec(), 5));
}

/// The node is not told when the answer to a truncation has been taken in, and the file may have been opened by then.
#[test]
fn a_file_that_is_often_closed_shows_no_zeroes_amid_appends_and_truncations() {
    const KEPT_BYTES: u64 = 6000;
    for_each_seed_with(Duration::from_millis(80), |world, stations, random| {
        stations[0].save("log", [1; KEPT_BYTES as usize]);
        let roles = [(2, "append"), (2, "truncate"), (1, "truncate"), (2, "send"), (2, "send")];
        let programs = roles.map(|(index, role)| {
            let Workstation { computer, linux, .. } = &stations[index];
            let (it, host, mut random) = (linux.program(0), computer.host(), random.fork());
            let end = host.now() + Duration::from_secs(30);
            computer.spawn(async move {
                while host.now() < end {
                    if role == "truncate" {
                        let cut = AttrChange { size: Some(KEPT_BYTES), ..AttrChange::default() };
                        it.set_attr("log", cut).await.unwrap();
                    } else if role == "append" {
                        let file = it
                            .open("log", OpenFlags { append: true, ..flags(AccessMode::WriteOnly) })
                            .await
                            .unwrap();
                        for _ in 0..random.usize(1..4) {
                            file.write(0, vec![1; random.usize(1..9000)]).await.unwrap();
                        }
                        file.close().await.unwrap();
                    } else {
                        let file = it.open("log", OpenFlags::default()).await.unwrap();
                        // An error is W10's, which `loads` tests.
                        let sent = file.send(0, 1 << 20).await.unwrap_or_default();
                        // A truncation on this machine clears its last page under a reader, as on a local disk.
                        assert!(
                            !sent.iter().skip(8192).any(|&byte| byte == 0),
                            "zeroes among {}",
                            sent.len()
                        );
                        file.close().await.unwrap();
                    }
                    host.sleep(Duration::from_millis(random.u64(..60))).await;
                }
            })
        });
        assert!(world.run_until(Duration::from_secs(90), || programs.iter().all(|it| it.is_ready())));
    });
}
