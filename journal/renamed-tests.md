# Tests whose names did not stand alone

Many names went on from the test above them, with *and*, *nor*, *but* or *so*. That read well in the file, but a failure prints one name alone.
It also decayed: tests were inserted and deleted, and several names had come to continue the wrong sentence. Only the names have changed. Older entries use the former ones.

| Former name | Name |
|---|---|
| `and_each_move_that_its_own_program_makes` | `a_working_directory_follows_each_move_that_its_own_program_makes` |
| `and_a_move_out_of_the_shard_into_which_its_own_node_has_just_moved_it` | `a_working_directory_follows_a_move_out_of_a_shard_that_it_has_just_entered` |
| `and_a_move_that_its_node_has_missed` | `a_working_directory_follows_a_move_that_its_node_has_missed` |
| `but_walks_through_it_seldom_ask_its_manager` | `walks_through_a_busy_directory_seldom_ask_its_manager` |
| `nor_do_those_of_one_that_is_also_truncated` | `readers_amid_appends_and_truncations_see_no_old_byte_and_no_padding` |
| `so_it_does_if_the_threads_of_its_node_get_no_core_for_seconds` | `a_copy_goes_on_past_the_old_end_though_its_node_gets_no_core_for_seconds` |
| `nor_among_three_nodes` | `write_tokens_are_safe_among_three_nodes` |
| `and_after_a_retirement_and_the_loss_of_the_council` | `a_repair_ends_after_a_retirement_and_the_loss_of_the_council` |
| `nor_behind_a_sick_disk` | `no_call_waits_over_five_seconds_behind_a_sick_disk` |
| `nor_with_four_times_as_many_nodes` | `neither_saves_nor_packs_take_twice_their_wire_time_among_96_nodes` |
| `and_so_it_does_readers_of_cold_tiles` | `losing_a_node_costs_readers_of_cold_tiles_about_its_share` |
| `and_so_do_shards_that_span_zones` | `shards_that_span_zones_stay_on_large_disks_among_small_ones` |
| `so_it_is_if_the_kernel_splits_each_write` | `only_the_last_write_ends_a_commit_whose_writes_the_kernel_splits` |
| `so_is_a_file_of_a_million_pieces` | `a_file_of_a_million_pieces_is_read_overwritten_and_patched` |
| `nor_that_of_a_neighbour_whose_lock_another_machine_has_taken_meanwhile` | `nobody_trusts_the_memory_of_a_neighbour_whose_lock_another_machine_has_taken` |
| `and_so_is_one_who_has_thousands_of_uids` | `a_user_with_thousands_of_uids_gets_the_error_when_his_listings_take_the_memory` |
| `nor_does_that_of_a_program_which_has_gone_or_on_a_file_that_was_made_anew` | `a_late_change_lands_on_no_save_if_its_program_has_gone_or_its_file_was_made_anew` |
| `nor_does_one_that_has_waited_for_its_shard` | `a_change_that_has_waited_for_its_shard_lands_on_no_later_save` |
| `nor_do_stores_that_come_in_only_after_their_node_has_had_the_token_again` | `old_stores_land_on_no_save_though_their_node_has_had_the_token_again` |
| `nor_does_another_node_rename_such_a_file_into_place` | `another_node_cannot_rename_a_file_with_lost_writes_into_place` |
| `nor_straight_after_a_close_that_found_no_room` | `a_file_replaces_nothing_straight_after_a_close_that_found_no_room` |
| `but_a_version_that_another_node_has_made_since_is_not_held_back` | `a_version_that_another_node_has_made_since_a_loss_is_not_held_back` |
| `nor_on_the_node_that_dropped_the_writes` | `a_later_version_is_not_held_back_on_the_node_that_dropped_the_writes` |
| `but_an_emptying_that_came_before_the_loss_mends_nothing` | `an_emptying_that_came_before_the_loss_mends_nothing` |
| `nor_is_one_that_has_been_put_back_from_a_backup_with_its_old_time` | `a_file_that_is_put_back_from_a_backup_with_its_old_time_is_not_held_back` |
| `nor_is_a_file_renamed_into_place_whose_writer_is_still_away` | `no_file_is_renamed_into_place_while_its_writer_is_away` |
| `nor_with_one_that_has_closed_the_file_on_a_full_cluster` | `a_live_program_loses_nothing_with_one_that_has_closed_the_file_on_a_full_cluster` |
| `nor_does_one_that_takes_the_old_name_while_the_rename_waits_for_another_files_writer` | `a_rename_that_waits_for_a_writer_also_checks_a_file_that_takes_the_old_name_meanwhile` |
| `nor_is_one_that_could_have_been_mapped` | `a_file_that_only_could_have_been_mapped_is_not_held_back` |
| `nor_is_one_that_has_been_written_and_closed` | `a_file_that_has_been_written_and_closed_is_not_held_back` |
| `nor_is_one_whose_last_write_has_just_been_saved_unasked` | `a_writer_whose_last_write_has_just_been_saved_unasked_is_not_refused` |
| `nor_is_one_that_its_writer_has_renamed_since_its_last_write` | `a_file_that_its_writer_has_renamed_since_its_last_write_is_not_held_back` |
| `nor_does_one_whose_first_page_was_filled_just_as_its_manager_lost_its_majority` | `a_mapping_counts_as_unsaved_though_it_was_filled_just_as_its_manager_lost_its_majority` |
| `nor_does_a_program_that_copies_when_its_rename_fails_replace_a_saved_file_with_a_part` | `a_program_that_copies_when_its_rename_fails_replaces_no_saved_file_with_a_part` |
| `so_does_a_rename_of_that_writers_file` | `a_rename_of_a_steady_writers_file_ends_once_the_earlier_writes_are_saved` |
| `but_no_read_on_a_full_cluster_shows_an_append_at_a_place_that_it_does_not_get` | `no_read_on_a_full_cluster_shows_an_append_at_a_place_that_it_does_not_get` |
| `nor_does_moving_a_file_out_of_it` | `moving_a_file_out_of_a_directory_whose_shard_is_down_holds_up_nobody_else` |
| `nor_does_a_fill_behind_an_intent_whose_answer_was_lost` | `a_fill_behind_an_intent_whose_answer_was_lost_holds_up_no_roll_call` |
| `nor_does_one_of_three_that_has_been_given_up_on` | `one_disk_of_three_that_has_been_given_up_on_strands_nothing` |
| `nor_do_extended_attributes` | `extended_attributes_never_take_a_node_past_its_capacity` |
| `nor_do_tiny_files_on_disks_that_large_ones_have_nearly_filled` | `tiny_files_take_no_node_past_a_capacity_that_large_ones_have_nearly_filled` |
| `and_in_the_margin_that_metadata_leaves_if_no_stripe_can_do_without_those_disks` | `a_repair_ends_in_the_margin_that_metadata_leaves_if_stripes_need_those_disks` |
| `and_so_does_one_with_a_bad_sector_in_any_other_small_file` | `a_node_with_a_bad_sector_in_any_small_file_starts_again` |
| `and_df_counts_no_garbage_that_is_on_its_disk_and_it_has_every_copy_again_when_it_returns` | `df_counts_no_garbage_on_a_node_that_is_down_and_it_has_every_copy_when_it_returns` |
| `and_what_was_moved_without_it_survives_the_loss_of_one_more_disk` | `what_was_moved_while_one_of_three_nodes_was_down_survives_the_loss_of_another_disk` |
| `and_status_is_not_ok_before_every_copy_is_back_though_their_writers_have_restarted` | `status_is_not_ok_before_every_copy_is_back_though_their_writers_have_restarted` |
| `and_none_of_them_waits_for_five_seconds` | `no_writer_that_competes_for_room_on_slow_disks_waits_for_five_seconds` |
| `nor_does_a_long_read_of_data_that_has_moved` | `a_long_read_of_data_that_has_moved_does_not_wait_for_a_hung_disk` |
| `nor_does_a_save_of_stores_to_data_that_has_moved` | `a_save_of_stores_to_data_that_has_moved_does_not_wait_for_a_hung_disk` |
| `nor_does_it_count_as_used_in_df_meanwhile` | `moved_data_does_not_count_as_used_in_df_after_a_restart` |
| `nor_do_they_harm_the_real_shards_if_that_is_just_as_their_duties_are_moved` | `early_backups_that_start_just_as_their_duties_are_moved_harm_no_real_shard` |
| `nor_does_history_that_is_all_metadata_cost_a_save` | `history_that_is_all_metadata_costs_no_save` |
| `so_does_one_whose_network_comes_up_after_it` | `a_later_backup_whose_network_comes_up_late_waits_until_it_is_emptied` |
| `but_a_later_disk_that_is_no_copy_still_stops_the_cluster` | `a_later_disk_that_is_no_copy_stops_the_cluster` |
| `and_so_does_a_copy_if_only_some_machines_have_gone_back` | `a_later_copy_stops_the_cluster_if_only_some_machines_have_gone_back` |
| `nor_does_a_later_snapshot` | `a_later_snapshot_of_a_volume_never_votes` |
| `nor_at_the_moment_that_it_wakes` | `a_node_whose_clock_was_paused_with_it_reads_nothing_stale_as_it_wakes` |
| `and_so_does_the_council_if_they_had_most_of_its_seats` | `the_council_returns_with_the_directories_of_stand_ins_that_had_most_of_its_seats` |
| `nor_does_it_once_reads_have_stopped_waiting_for_that_machine` | `accepting_gives_up_no_file_of_a_machine_that_is_off_though_reads_no_longer_wait_for_it` |
| `so_does_a_snapshot_of_the_last_half_second_however_long_they_are_away` | `a_snapshot_of_the_last_half_second_waits_however_long_for_the_nodes_that_can_tell` |
| `nor_does_it_give_an_old_answer_if_it_still_has_the_option_new` | `a_founders_early_disk_gives_no_old_answer_though_it_still_has_the_option_new` |
| `and_so_does_one_that_moves_while_they_are_stopped_and_copied_in_turn` | `a_file_that_moves_while_machines_are_stopped_and_copied_in_turn_reads_right_or_is_named` |
| `and_so_does_one_whose_shard_was_copied_between_the_move_and_the_deletion` | `a_file_whose_shard_was_copied_between_the_move_and_the_deletion_comes_back` |
| `even_if_its_loss_is_accepted_before_it_has_been_copied_back` | `a_moved_file_comes_back_though_its_loss_is_accepted_before_it_has_been_copied_back` |
| `nor_is_it_named_as_lost_before_it_has_been_copied_back` | `a_moved_file_is_not_named_as_lost_before_it_has_been_copied_back` |
| `nor_while_machines_are_off_that_it_may_be_copied_back_from` | `a_moved_file_is_not_named_as_lost_while_machines_that_may_have_it_are_off` |
| `but_files_that_no_machine_has_are_named_at_once` | `files_that_no_machine_has_are_named_at_once` |
| `and_so_is_one_that_opens_its_disk_later_than_the_rest_of_its_side` | `a_rival_that_opens_its_disk_later_than_the_rest_of_its_side_is_taken_in` |
| `and_the_first_of_them_to_report_it_are_soon_back_on_duty` | `when_all_nodes_lose_packets_the_first_to_report_it_are_soon_back_on_duty` |
| `nor_does_one_that_hangs_at_any_moment_of_the_start_of_a_small_cluster` | `a_small_cluster_starts_at_whatever_moment_one_disk_hangs` |
| `but_not_without_the_first_to_fill_of_three_disks_that_others_have_made_equally_small` | `three_nodes_with_equally_small_disks_do_not_save_without_the_first_to_fill` |
| `and_it_is_not_refused_for_its_earlier_waits_while_the_live_data_fits` | `a_file_is_not_refused_for_its_earlier_waits_while_the_live_data_fits` |
| `nor_does_one_that_is_lost_while_a_voter_that_is_switched_off_is_replaced` | `a_disk_that_is_lost_while_a_voter_that_is_off_is_replaced_costs_no_majority` |
| `nor_does_a_successors_if_the_voter_that_it_replaces_never_returns` | `a_successors_lost_disk_costs_no_majority_though_the_voter_that_it_replaces_never_returns` |
| `nor_do_two_disks_of_five_while_a_quarantined_voter_is_replaced` | `two_lost_disks_of_five_cost_no_majority_while_a_quarantined_voter_is_replaced` |
| `and_a_leader_that_is_wound_back_so_far` | `an_idle_group_notices_a_leader_that_is_wound_back_to_before_it_had_a_replica` |
