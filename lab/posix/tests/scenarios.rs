//! `make test` runs these, and `make test-long` those that are ignored.

use std::time::Duration;

use larkfs_posix::{
    hand_over_on, run, run_long, run_on_kernel, run_through_failovers, run_unprivileged, run_with_links,
    run_within,
};

#[test]
fn names_and_attributes_are_shared_between_nodes() {
    run("names");
}

#[test]
fn directories_follow_their_moves() {
    run("moves");
}

#[test]
fn a_former_owner_has_no_rights() {
    run("owners");
}

#[test]
fn bytes_are_shared_between_nodes() {
    run("data");
}

#[test]
fn nobody_notices_that_small_writes_are_answered_early() {
    run("streams");
}

#[test]
fn appends_and_asynchronous_writes_harm_no_save() {
    run("appends");
}

#[test]
fn stores_to_mappings_are_saved_like_writes() {
    run("stores");
}

#[test]
#[ignore = "takes minutes, under an emulator that can crash its guest"]
fn and_are_there_for_the_next_machine_on_linux_6_12() {
    hand_over_on("6.12", "fills_a_mapping,mapped_scene");
}

#[test]
#[ignore = "takes minutes, under an emulator"]
fn late_write_backs_lose_nothing_on_linux_6_1() {
    run_on_kernel("6.1", "write_backs", "");
}

#[test]
#[ignore = "takes minutes, under an emulator that can crash its guest"]
fn nor_do_they_on_linux_6_12() {
    run_on_kernel("6.12", "write_backs", "");
}

#[test]
fn no_look_at_a_program_waits_for_its_execve() {
    run("execs");
}

#[test]
#[ignore = "takes minutes, under an emulator"]
fn nor_on_a_kernel_that_closes_descriptors_under_its_lock() {
    run_on_kernel("6.1.0-47", "execs", "");
}

#[test]
fn rare_calls_work() {
    run("corners");
}

#[test]
fn locks_hold_across_nodes() {
    run("locks");
}

#[test]
fn a_lock_protects_all_that_its_holder_changes() {
    run("holders");
}

#[test]
fn databases_keep_their_commits_through_pauses_and_kills() {
    run("databases");
}

#[test]
fn whole_programs_are_told_the_truth_under_faults() {
    run_with_links("jobs", "64MiB");
}

#[test]
fn a_stopped_or_dead_node_shows_nothing_stale() {
    run("faults");
}

#[test]
fn a_caller_that_waits_for_a_core_leaves_nothing_stale() {
    run("starved");
}

#[test]
fn attributes_that_are_overtaken_leave_nothing_stale() {
    run("overtaken");
}

#[test]
fn no_call_sees_a_half_applied_answer() {
    run("torn");
}

#[test]
fn no_copy_stops_short_during_a_lapse() {
    run("lapses");
}

#[test]
fn a_node_with_thousands_of_mapped_files_recovers_from_a_pause() {
    run("many_files");
}

#[test]
fn padding_never_passes_for_contents() {
    run("zeroes");
}

#[test]
fn resizing_a_file_fails_no_copy_or_mapping() {
    run("resizes");
}

#[test]
fn a_node_without_privilege_keeps_its_files_right() {
    run_unprivileged(&["lapses", "zeroes", "unprivileged"]);
}

#[test]
fn calls_that_race_inside_the_kernel_leave_nothing_stale() {
    run("races");
}

#[test]
fn all_nodes_agree_on_a_file_after_a_storm_of_calls() {
    run("storm");
}

#[test]
fn other_peoples_test_suites_pass() {
    run("suites");
}

#[test]
fn real_programs_work() {
    run("programs");
}

#[test]
#[should_panic = "a scenario in hung.py failed"]
fn a_scenario_that_hangs_fails_and_its_cluster_comes_down() {
    run_within("hung", Duration::from_secs(3));
}

#[test]
#[ignore = "takes many minutes"]
fn long_runs_pass() {
    run_long("long");
}

#[test]
#[ignore = "takes many minutes"]
fn directories_follow_their_moves_after_a_long_rest() {
    run_long("idle");
}

#[test]
#[ignore = "takes many minutes"]
fn a_huge_directory_works() {
    run_long("huge");
}

#[test]
#[ignore = "takes many minutes"]
fn everything_works_through_failovers() {
    ["names", "data", "corners", "programs", "suites", "races", "storm"]
        .into_iter()
        .for_each(run_through_failovers);
}
