//! Many readers of the same bytes.

use std::time::Duration;

use larkfs_base::{Bytes, KIB, MIB};
use larkfs_world::Weather;

use crate::studio::{File, Studio};

const HOLDERS: usize = 24;

fn pack(studio: &Studio, files: usize) -> Vec<File> {
    (0..files).map(|_| studio.publish(4_000_000)).collect()
}

/// The slowest of 64 readers against one alone.
fn crowd_to_alone(pack: impl Fn(&Studio) -> Vec<File>, fault: impl FnOnce(&Studio)) -> f64 {
    let studio = Studio::new(3, HOLDERS, 64, |_| 64 * MIB);
    let (lonely, crowded) = (pack(&studio), pack(&studio));
    studio.set_links(200);
    let alone = studio.load(HOLDERS..HOLDERS + 1, &lonely);
    fault(&studio);
    let ratio = studio.load(HOLDERS..HOLDERS + 64, &crowded).div_duration_f64(alone);
    println!("{ratio:.2} times {alone:?}; {} late", studio.total("cache_late_fetches"));
    ratio
}

#[test]
fn sixty_four_readers_of_a_pack_are_nearly_as_fast_as_one() {
    assert!(crowd_to_alone(|studio| pack(studio, 8), |_| ()) <= 1.5);
}

#[test]
fn a_dead_holder_does_not_double_a_crowds_time() {
    assert!(crowd_to_alone(|studio| pack(studio, 8), |studio| studio.nodes[10].computer.lose_power()) <= 2.0);
}

#[test]
fn a_holder_with_a_tenth_of_the_link_does_not_double_a_crowds_time() {
    let slow = |studio: &Studio| studio.nodes[10].computer.set_link_rate(Some(20_000_000));
    assert!(crowd_to_alone(|studio| pack(studio, 8), slow) <= 2.0);
}

#[test]
fn one_hot_mebibyte_spreads_as_a_tree() {
    assert!(crowd_to_alone(|studio| vec![studio.publish(MIB)], |_| ()) <= 6.0);
}

/// Returns the most copies that one node sent, and the requests per reader.
fn four_hundred_read_one_block(len: usize, cache_bytes: usize) -> (u64, f64) {
    let studio = Studio::new(4, 10, 400, |_| cache_bytes);
    let file = studio.publish(4 * MIB);
    studio.set_links(1000);
    let readers = &studio.nodes[10..];
    let reads = readers.iter().map(|node| node.computer.spawn(file.clone().read(node.cache.clone(), 0..len)));
    assert!(studio.finish(reads.collect()) < Duration::from_secs(1));
    let requests = 400 + studio.total("cache_referrals") + studio.total("cache_failed_referrals");
    let figures = (studio.busiest_sender_bytes() / len as u64, requests as f64 / 400.0);
    println!("{len} bytes, caches of {cache_bytes}: {figures:?}");
    figures
}

#[test]
fn nobody_sends_a_block_more_than_ten_times_to_four_hundred_readers() {
    for len in [4 * KIB, 128 * KIB] {
        assert!(four_hundred_read_one_block(len, 8 * MIB).0 <= 10);
    }
}

#[test]
fn with_no_memory_anywhere_a_read_still_takes_at_most_three_requests() {
    assert!(four_hundred_read_one_block(64 * KIB, 0).1 <= 3.0);
}

#[test]
fn where_referred_copies_are_usually_gone_a_read_still_takes_at_most_three_requests() {
    let (studio, len) = (Studio::new(4, 10, 400, |_| 600 * KIB), 64 * KIB);
    let (file, readers) = (studio.publish(4 * MIB), &studio.nodes[10..]);
    // What a node has just saved pushes its older bytes out, though it has promised them to others.
    let own = [(); 2].map(|()| studio.publish(400 * KIB).segments[0]);
    studio.set_links(1000);
    let mut requests_max = 0;
    for reader in readers {
        reader.read(&file, 0..len).unwrap();
        requests_max = requests_max.max(reader.count("rpc_messages_sent"));
        own.iter().for_each(|&segment| reader.cache.offer(segment, Bytes::from(vec![0; 400 * KIB]).into()));
    }
    let (gone, copies) = (studio.total("cache_failed_referrals"), studio.busiest_sender_bytes() / len as u64);
    println!("{gone} copies gone, at most {requests_max} requests; the busiest sent it {copies} times");
    assert!(gone > 200 && requests_max <= 3);
}

#[test]
fn those_who_follow_others_through_a_pack_hardly_trouble_its_holders() {
    let studio = Studio::new(6, HOLDERS, 12, |_| 64 * MIB);
    let files = [studio.publish(24 * MIB)];
    studio.set_links(200);
    studio.load(HOLDERS..HOLDERS + 8, &files);
    let asked_of_holders =
        || studio.total("cache_referrals") + studio.total("cache_holder_bytes") / (64 << 10);
    let before = asked_of_holders();
    studio.load(HOLDERS + 8..HOLDERS + 12, &files);
    let chunks = 4 * 24 * 16;
    assert!(asked_of_holders() - before < chunks / 10, "{} of {chunks}", asked_of_holders() - before);
}

#[test]
fn readers_who_load_the_same_files_in_opposite_orders_do_not_wait_for_each_other_for_long() {
    let studio = Studio::new(7, HOLDERS, 16, |_| 64 * MIB);
    let (first, second) = (pack(&studio, 4), pack(&studio, 4));
    studio.set_links(200);
    let loads = studio.nodes[HOLDERS..].iter().enumerate().flat_map(|(index, node)| {
        let order = if index % 2 == 0 { [&first, &second] } else { [&second, &first] };
        order.map(|files| node.start_loading(files))
    });
    let to_wire = studio.finish(loads.collect()).div_duration_f64(Duration::from_millis(1280));
    println!("{to_wire:.2} times wire time in opposite orders");
    assert!(to_wire <= 2.0);
}

#[test]
fn a_large_crowd_does_not_take_its_own_depth_for_lateness() {
    let (readers, millisecond) = (160, Duration::from_millis(1));
    let studio = Studio::new(8, HOLDERS, readers, |_| 64 * MIB);
    studio.world.set_weather(Weather { latency: millisecond, jitter: 4 * millisecond, ..Weather::default() });
    let file = studio.publish(4 * MIB);
    studio.set_links(100);
    let took = studio.load(HOLDERS..HOLDERS + readers, &[file]);
    let (late, chunks) = (studio.total("cache_late_fetches"), readers as u64 * 64);
    println!("{late} of {chunks} late, in {took:?}");
    assert!(late < chunks / 50);
}
