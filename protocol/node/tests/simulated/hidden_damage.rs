//! Damage on a device, of which the page cache still has a sound copy. Only a scrub that goes past the cache can find it.

use larkfs_base::{KIB, MIB};
use larkfs_map::Readability;
use larkfs_world::Damage;

use crate::studio::{Studio, seconds};

#[test]
fn the_scrub_has_a_fragment_mended_that_is_sound_only_in_the_page_cache() {
    for (damage, copies) in [(Damage::Flipped, 1), (Damage::Unreadable, 1), (Damage::Flipped, 3)] {
        let studio = Studio::up(1, 3);
        studio.save(0, "scene", 2 * MIB);
        for computer in &studio.computers[..copies] {
            computer.disk().damage_beneath_cache("fragments", 128 * KIB as u64, damage);
        }
        let is_lost =
            studio.run_until(seconds(600.0), || studio.map(0).readability >= Readability::Unavailable);
        assert!(!is_lost, "the caches have it");
        assert_eq!(studio.count("store_damaged_reads"), copies as u64, "each is met once, and then mended");
        studio.wait_until_ok(0, seconds(60.0));
        studio.assert_holds(1, "scene", 2 * MIB);
    }
}

/// These are not in the page cache either. Each file is written from time to time, or else read at a start.
#[test]
fn a_bad_sector_in_a_small_file_is_mended() {
    let studio = Studio::up(1, 3);
    studio.save(0, "scene", 2 * MIB);
    studio.run_for(seconds(30.0));
    for file in ["self-test", "raft.header", "identity"] {
        studio.kill(2);
        let disk = studio.computers[2].disk();
        assert!(disk.size_of(file) > 0, "there is no {file}");
        disk.spoil_sector(file, 0);
        studio.finish(studio.start(2, studio.through(0))).unwrap();
        assert!(studio.run_until(seconds(60.0), || !disk.has_bad_sector()), "{file} is still unreadable");
        studio.wait_until_ok(0, seconds(60.0));
    }
    assert_eq!(studio.count("disk_errors"), 0);
}

#[test]
fn the_scrub_mends_metadata_that_is_sound_only_in_the_page_cache() {
    let places = [
        ("fragments", 130, "the table of fragments"),
        ("raft.db", 5, "the checksums of the database"),
        ("raft.db", 4 * KIB + 5, "the header of the database"),
        ("raft.log.0", 5, "the metadata log"),
    ];
    for damage in [Damage::Flipped, Damage::Unreadable] {
        let studio = Studio::up(1, 3);
        studio.save(0, "scene", 2 * MIB);
        // After the last checkpoint, which would write some of those pages anyway.
        studio.run_for(seconds(60.0));
        for (file, offset, what) in places {
            let disks = || studio.computers.iter().map(|computer| computer.disk());
            disks().for_each(|disk| disk.damage_beneath_cache(file, offset as u64, damage));
            let is_mended =
                studio.run_until(seconds(600.0), || disks().all(|it| !it.has_damage_beneath_cache()));
            assert!(is_mended, "{what} is still {damage:?}");
            assert!(
                studio.computers.iter().all(|computer| computer.halted().is_none()),
                "{what}, {damage:?}"
            );
            studio.wait_until_ok(0, seconds(60.0));
        }
        studio.assert_holds(1, "scene", 2 * MIB);
    }
}
