//! One reader, and nothing wrong.

use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use larkfs_base::{Bytes, KIB, Level, MIB, Span};
use larkfs_cache::ReadError;
use larkfs_host::Class;
use larkfs_map::Edit;

use crate::studio::Studio;

const READER: usize = 10;

fn studio(cache_bytes: usize) -> Studio {
    Studio::new(1, 10, 1, |_| cache_bytes)
}

#[test]
fn overlapping_reads_at_odd_places_are_right_with_any_size_of_cache() {
    for cache_bytes in [0, 300 * KIB, 64 * MIB] {
        let studio = studio(cache_bytes);
        for len in [1, 4097, 700_001, 5 * MIB + 3] {
            let file = studio.publish(len);
            for node in [&studio.nodes[0], &studio.nodes[READER]].repeat(20) {
                let mut random = studio.random.borrow_mut();
                let reads: Vec<_> = (0..8)
                    .map(|_| {
                        let (start, most) = (random.usize(0..len), 1 << random.u32(0..20));
                        file.clone().read(node.cache.clone(), start..len.min(start + random.usize(1..=most)))
                    })
                    .collect();
                node.computer.run(try_join_all(reads)).unwrap();
                let used = node.view.host().meters().read().gauges["cache_used_bytes"];
                assert!(used <= cache_bytes as u64);
            }
        }
    }
}

#[test]
fn a_hit_is_ready_at_once_and_shares_the_cached_bytes() {
    let studio = studio(64 * MIB);
    let (file, reader) = (studio.publish(8 * MIB), &studio.nodes[READER]);
    reader.read(&file, 0..8 * MIB).unwrap();
    let span = Span::whole(file.segments[0]);
    let read = || reader.cache.read(span, Class::Read).now_or_never().unwrap().unwrap();
    assert_eq!(read().pieces()[0].as_ptr(), read().pieces()[0].as_ptr());
}

#[test]
fn a_cold_tile_costs_one_request_and_its_own_blocks() {
    let studio = studio(64 * MIB);
    let (file, reader) = (studio.publish(4 * MIB), &studio.nodes[READER]);
    reader.read(&file, 10_000..20_000).unwrap();
    assert_eq!((reader.count("rpc_messages_sent"), reader.fetched_bytes()), (1, 12 * KIB as u64));
}

#[test]
fn concurrent_misses_share_one_fetch_even_with_no_memory() {
    let studio = studio(0);
    let (file, reader) = (studio.publish(4 * MIB), &studio.nodes[READER]);
    reader
        .computer
        .run(try_join_all([0; 20].map(|_| file.clone().read(reader.cache.clone(), 0..MIB))))
        .unwrap();
    assert_eq!(reader.fetched_bytes(), MIB as u64);
}

#[test]
fn a_lone_reader_fills_a_slow_link_a_fast_one_and_a_long_one() {
    for (megabits, delay_ms, len) in [(200, 0, 32 * MIB), (10_000, 0, 128 * MIB), (1000, 5, 128 * MIB)] {
        let studio = studio(256 * MIB);
        let file = studio.publish(len);
        studio.set_links(megabits);
        studio.nodes[READER].computer.set_link_delay(Duration::from_millis(delay_ms));
        let took = studio.load(READER..READER + 1, &[file]);
        let wire = Duration::from_micros(len as u64 * 8 / megabits);
        assert!(took < wire.mul_f64(1.2), "{took:?} against {wire:?} at {megabits} Mbit/s");
    }
}

#[test]
fn read_ahead_never_pushes_itself_out_of_a_small_cache() {
    let studio = studio(4 * MIB);
    studio.load(READER..READER + 1, &[studio.publish(32 * MIB)]);
    assert_eq!(studio.nodes[READER].fetched_bytes(), 32 * MIB as u64);
}

#[test]
fn read_ahead_that_was_abandoned_gives_its_room_back() {
    let studio = studio(12 * MIB);
    let (abandoned, wanted, reader) = (studio.publish(8 * MIB), studio.publish(MIB), &studio.nodes[READER]);
    reader.cache.prefetch(&abandoned.spans(0..8 * MIB));
    studio.world.run_for(Duration::from_secs(20));
    reader.cache.prefetch(&wanted.spans(0..MIB));
    studio.world.run_for(Duration::from_secs(1));
    assert!(wanted.read(reader.cache.clone(), 0..MIB).now_or_never().is_some());
}

#[test]
fn a_scan_in_small_reads_does_not_flush_hot_data() {
    let studio = studio(8 * MIB);
    let (hot, scanned, reader) = (studio.publish(4 * MIB), studio.publish(32 * MIB), &studio.nodes[READER]);
    studio.load(READER..READER + 1, &[hot.clone(), hot.clone()]);
    reader.cache.prefetch(&scanned.spans(0..scanned.len()));
    (0..scanned.len()).step_by(32 * KIB).for_each(|at| reader.read(&scanned, at..at + 32 * KIB).unwrap());
    assert!(hot.read(reader.cache.clone(), 0..4 * MIB).now_or_never().is_some());
}

/// Whether `node`, after a scan, can hold a new file that is three quarters of its cache.
fn has_room_for_new_data(studio: &Studio, node: usize) -> bool {
    let (scanned, new) = (studio.publish(24 * MIB), studio.publish(6 * MIB));
    studio.load(node..node + 1, &[scanned, new.clone()]);
    new.read(studio.nodes[node].cache.clone(), 0..6 * MIB).now_or_never().is_some()
}

#[test]
fn what_a_holder_once_served_does_not_keep_its_memory() {
    let studio = studio(8 * MIB);
    disk_share_of_rereading(&studio);
    assert!(has_room_for_new_data(&studio, 0));
}

#[test]
fn what_was_hot_an_hour_ago_does_not_keep_its_memory() {
    let studio = studio(8 * MIB);
    let hot = studio.publish(4 * MIB);
    studio.load(READER..READER + 1, &[hot.clone(), hot]);
    assert!(!has_room_for_new_data(&studio, READER));
    studio.world.run_for(Duration::from_secs(3600));
    assert!(has_room_for_new_data(&studio, READER));
}

#[test]
fn a_writer_reads_its_own_small_segment_from_memory() {
    let studio = studio(8 * MIB);
    let (segment, reader) = (studio.publish(100_001).segments[0], &studio.nodes[READER]);
    let (cache, span) = (studio.nodes[0].cache.clone(), Span::whole(segment));
    let data = studio.nodes[0].computer.run(async move { cache.read(span, Class::Read).await.unwrap() });
    let expected: Bytes = data.to_bytes();
    reader.cache.offer(segment, data);
    assert!(reader.cache.read(span, Class::Read).now_or_never().unwrap().unwrap().to_bytes() == expected);
}

#[test]
fn a_span_beyond_its_segment_is_an_error() {
    let studio = studio(MIB);
    let span = Span { segment: studio.publish(5000).segments[0], offset: 4000, len: u32::MAX };
    let read = studio.nodes[READER].cache.read(span, Class::Read).now_or_never();
    assert!(matches!(read, Some(Err(ReadError::Gone))));
}

/// The share of a second pass over 24 MiB that came from disk.
fn disk_share_of_rereading(studio: &Studio) -> f64 {
    let files = [(); 6].map(|()| studio.publish(4 * MIB));
    studio.set_links(1000);
    studio.load(READER..READER + 1, &files);
    let first_pass = studio.total("cache_disk_bytes");
    studio.world.run_for(Duration::from_secs(20));
    studio.load(READER..READER + 1, &files);
    (studio.total("cache_disk_bytes") - first_pass) as f64 / first_pass as f64
}

#[test]
fn a_working_set_of_three_caches_is_read_again_from_the_holders_memory() {
    let share = disk_share_of_rereading(&studio(8 * MIB));
    assert!(share <= 0.1, "{share}");
}

#[test]
fn a_holder_keeps_what_its_page_cache_has_only_once_it_is_asked_again() {
    let studio = Studio::new(1, 10, 1, |index| if index < READER { 8 * MIB } else { 0 });
    let (holders, files) = (&studio.nodes[..READER], [studio.publish(4 * MIB)]);
    holders.iter().for_each(|node| node.computer.disk().fit_in_page_cache());
    let kept_bytes = || -> usize {
        let spans = files[0].spans(0..files[0].len());
        holders.iter().flat_map(|node| spans.iter().map(|&span| node.cache.resident_bytes(span))).sum()
    };
    studio.load(READER..READER + 1, &files);
    assert_eq!(kept_bytes(), 0);
    studio.load(READER..READER + 1, &files);
    assert!(kept_bytes() > 3 * MIB, "{}", kept_bytes());
}

#[test]
fn holders_with_no_memory_borrow_that_of_idle_peers() {
    let studio = Studio::new(1, 10, 7, |index| if index < READER { 0 } else { 8 * MIB });
    let share = disk_share_of_rereading(&studio);
    assert!(share <= 0.1, "{share}");
}

#[test]
fn the_cache_gives_memory_back_when_the_machine_is_short_and_never_outgrows_its_limit() {
    let studio = studio(32 * MIB);
    let (file, cache) = (studio.publish(48 * MIB), &studio.nodes[READER].cache);
    let resident =
        || file.spans(0..file.len()).into_iter().map(|span| cache.resident_bytes(span)).sum::<usize>();
    let load = || studio.load(READER..READER + 1, std::slice::from_ref(&file));
    load();
    cache.set_spare_memory(-10 * MIB as isize);
    assert!((18 * MIB..=22 * MIB).contains(&resident()));
    load();
    assert!(resident() <= 22 * MIB);
    cache.set_spare_memory(isize::MAX);
    load();
    assert!((28 * MIB..=32 * MIB).contains(&resident()));
}

/// How the reader cuts a fragment of 1 MiB, once it has read so much on links of this speed.
fn chunk_bytes_after(studio: &Studio, megabits: u64, bytes: usize) -> usize {
    let (reader, file) = (&studio.nodes[READER], studio.publish(bytes));
    studio.set_links(megabits);
    reader.read(&file, 0..bytes).unwrap();
    let span = Span::whole(studio.store_segment(vec![1; 8 * MIB].into())).slice(0, MIB as u32);
    let (cache, before) = (reader.cache.clone(), reader.count("cache_requests"));
    reader.computer.run(async move { cache.read(span, Class::Read).await }).unwrap();
    MIB / (reader.count("cache_requests") - before) as usize
}

#[test]
fn chunks_follow_the_link_and_grow_beyond_512_kib_only_from_level_8() {
    let studio = studio(256 * MIB);
    assert_eq!(chunk_bytes_after(&studio, 400, 16 * MIB), 64 * KIB);
    assert_eq!(chunk_bytes_after(&studio, 25_000, 64 * MIB), 512 * KIB);
    studio.edit_map(0..studio.nodes.len(), &Edit::Level(Level(8)));
    assert_eq!(chunk_bytes_after(&studio, 25_000, 4 * MIB), MIB);
    assert!(chunk_bytes_after(&studio, 40, 24 * MIB) <= 128 * KIB);
}
