//! A machine is restored from a backup that was read while its node ran, so its store lists fragments that it lacks.

use std::num::NonZeroU64;

use larkfs_base::{KIB, MIB};
use larkfs_map::{Petition, PetitionError};

use crate::retiring::petition;
use crate::studio::{Studio, seconds};

const FILES: usize = 12;

/// It would take days to read its fragments through.
fn restore_torn(studio: &mut Studio, index: usize) {
    studio.stop(index);
    let disk = studio.computers[index].disk();
    let file = disk.mount().open("fragments").unwrap();
    file.write_at(2 * MIB as u64, &[&vec![0; 6 * MIB]]).and_then(|()| file.sync()).unwrap();
    disk.restore(&disk.copy().file_by_file());
    studio.background_rate = NonZeroU64::new(10);
    studio.restart(index);
    studio.background_rate = None;
    studio.node(index);
}

#[test]
fn no_disk_is_given_up_on_the_strength_of_fragments_that_have_not_been_read() {
    let mut studio = Studio::up(1, 8);
    (0..FILES).for_each(|number| studio.save(0, &format!("scene {number}"), 8 * MIB));
    // A start reads the last batch anyway.
    (0..FILES).for_each(|number| studio.save(0, &format!("note {number}"), 30 * KIB));
    studio.run_for(seconds(3.0));
    let leaving = studio.id(7);
    restore_torn(&mut studio, 5);
    studio.run_for(seconds(5.0));
    [6, 7].into_iter().for_each(|index| studio.stop(index));
    let ruling = petition(&studio, 0, Petition::Forget(leaving));
    assert!(matches!(ruling, Err(PetitionError::Denied(_))), "the last copies were given up: {ruling:?}");

    [6, 7].into_iter().for_each(|index| studio.restart(index));
    studio.run_for(seconds(10.0));
    (0..FILES).for_each(|number| studio.assert_holds(1, &format!("scene {number}"), 8 * MIB));
}
