//! The keeper, restarts and handovers, on this kernel and on older ones.

use larkfs_posix::{hand_over_on, run_on_three_nodes, run_with_links};

#[test]
fn the_five_changed_rules_hold() {
    run_with_links("contract", "2GiB");
}

#[test]
fn programs_outlive_their_node() {
    run_with_links("restarts", "2GiB");
}

#[test]
fn the_keeper_acts_for_a_silent_node() {
    run_with_links("keeper", "2GiB");
}

#[test]
fn an_append_shows_only_where_it_lands() {
    run_with_links("old_ends", "2GiB");
}

#[test]
fn handles_exchanges_and_overlays_work() {
    run_on_three_nodes("stacking");
}

#[test]
fn what_one_machine_has_finished_is_there_for_the_next() {
    run_on_three_nodes("handovers");
}

#[test]
fn so_it_is_on_linux_6_1() {
    hand_over_on("6.1", "");
}

#[test]
fn so_it_is_on_linux_6_12() {
    hand_over_on("6.12", "");
}

#[test]
fn no_look_is_wrong_under_stress() {
    run_with_links("stress", "2GiB");
}
