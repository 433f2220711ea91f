//! Damage on a device, of which the page cache still has a sound copy. Only a scrub that goes past the cache can find it.

use larkfs_base::{KIB, MIB};
use larkfs_world::Damage;

use crate::studio::{Studio, seconds};

#[test]
fn the_scrub_has_a_fragment_mended_that_is_sound_only_in_the_page_cache() {
    for damage in [Damage::Flipped, Damage::Unreadable] {
        let studio = Studio::up(1, 3);
        studio.save(0, "scene", 2 * MIB);
        let disk = studio.computers[1].disk();
        disk.damage_beneath_cache("fragments", 128 * KIB as u64, damage);
        assert!(studio.run_until(seconds(600.0), || studio.count("store_damaged_reads") > 0), "{damage:?}");
        studio.run_for(seconds(300.0));
        assert_eq!(studio.count("store_damaged_reads"), 1, "later passes have met it again");
        studio.wait_until_ok(0, seconds(60.0));
        studio.assert_holds(1, "scene", 2 * MIB);
    }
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
