# What became of the 386 fixed cases

[The gate](new-mount-gate.md) asks that each case which was `fixed` at ea180212 pass on the new mount, fall under its contract, or have tested only deleted machinery.
**326 pass, 28 fall under the contract, 29 tested deleted machinery, and 3 are left.**

A script joined `git show ea180212:lab/bugs/cases` with the present list, by each case's command. A case counts as passing if it is still marked `fixed`, so that `make test-new-mount` fails without it.
All that were so marked passed in a whole run at 8d8d78bb. Those that have been cured since were run with their cures.
Replacements without a file's name are scenarios of `lab/posix/scenarios/contract.py`.

| Verdict | Count | Bugs | Cases | Why, and what replaces them |
|---|---|---|---|---|
| Passes | 223 | | All that are not named below | Their scripts are as they were. |
| Passes | 103 | | The rest of `absent_guard.py`, `async_appends_in_a_pause.py`, `backups_and_new_images.py`, `child_of_a_former_holder.py`, `fill_during_a_stop.py`, `fsync_killed_after_making_way.py`, `half_a_frame.py`, `held_copies.py`, `hold_limits.py`, `killed_waiters.py`, `killed_while_fetching.py`, `killed_while_reading_a_record.py`, `lock_lost_at_restart.py`, `lost_lock_with_rival.py`, `morning_after.py`, `rename_after_a_crash.py`, `stale_on_absent_node.py`, `stalled_listing.py`, `starved_reader.py`, `stores_undo_saves.py`, `strangers_to_a_lost_lock.py`, `two_interfaces.py`, `unattended_stores.py`, `unlock_after_dropped_changes.py`, `unseen_orphan.py`, `writes_beyond_a_share.py`, `written_pages.py` | Their scripts have changed, or have lost other cases. [checking.md](checking.md#changes-to-tests-since-ea180212) has the changes and their verdicts. |
| Contract | 2 | W12 | `long_read.py`: plain, `preadv` | Change 1. `a_buffered_read_shows_only_versions…` and `a_direct_read_of_up_to_1020_kib…` |
| Contract | 5 | W24, W21 | `reads_under_a_lost_lock.py`; `looks_under_a_lost_lock.py`; `waiters_beside_a_lost_lock.py`: plain, `log`; `strangers_to_a_lost_lock.py sent` | Change 3. `a_lost_lock_stops_the_changes_of_its_user…` |
| Contract | 3 | L30 | `orphans_store_on_a_full_cluster.py`; `strangers_unlock_on_a_full_cluster.py`; `descriptor_sent_under_a_lock.py` | Change 3. `users_store_on_a_full_cluster.py` |
| Contract | 13 | W4, W13 | `stale_on_absent_node.py`: `pause_node getcwd`, `kill_node getcwd`, `pause_both kill_both getcwd`, `pause_node pause_both new_owner`, `kill_node kill_both new_owner`; `old_paths.py`: `cut_off status_from_inside`, `path_after_a_long_write`, `starved_program`, `path_straight_after_a_long_write`, `starved_in_a_write`, `slow_repair`, `guard_is_killed_during_a_pause`, `thread_with_its_own_directory` | Change 4. `an_absent_machine_gives_no_old_answer…`, and `old_paths.py status_from_inside` |
| Contract | 3 | H12 | `killed_waiters.py`: `behind_fsync`, `behind_write behind_append`, `held behind_fsync behind_write` | A fault gives a wait, which only tracing could end. `killed_waiters.py then_the_others` and `then_back`. It stays a known issue, and is wider than before. |
| Contract | 2 | W18 | `ring_appends_are_refused.py`; `overtaken_ring_append.py` | The contract's design forbids reading a program's ring, and prescribes `EAGAIN`. That is **looser**: it needs no fault, and AIO gets it too. `contested_end.py` and `overtaken_ring_append.py repeated` hold it to a machine's [first collision](old-sizes.md#only-the-first-collision). |
| Machinery | 23 | L14, W17 | `held_programs.py`: `forks_and_signals`, `guard_is_killed`; `held_copies.py`: `guard_comes_before_other_sessions`, `other_work_goes_on`, `job_control`, `sent_beside_another_mount`, `service_manager_of_a_container`, `waiting_read`; `guard_in_a_new_namespace.py`; `hold_limits.py`: `waits_are_not_interrupted`, `handlers_still_interrupt`, `long_write`; `old_paths.py`: `long_calls`, `busy_writer`, `long_write_amid_signals`, `write_outlasts_the_hold handler_ends_a_write`, `guard_is_killed_during_a_write node_is_killed_during_a_write`, `reader_leaves_during_a_write`, `filter_forbids_the_rest`, `let_go_at_a_call`, `waiting_programs_can_be_ended`, `guard_falls_silent_during_a_write`, `calls_outlive_their_guard` | Tracing, and the choice of whom to trace |
| Machinery | 4 | H14, W4, W21 | `start_during_a_long_search.py`; `absent_guard.py killed_with_a_new_guard`; `strangers_to_a_lost_lock.py`: `beside_a_stopped_reserve`, `told_to_stop_after_a_restart` | The reserve guard, and the search for a lock's holders. `keeper.py` strikes the keeper. |
| Machinery | 1 | H19 | `punch_behind_waiting_fills.py punches` | The bound of 128 requests. `with_the_usual_room` makes the same load. |
| Machinery | 1 | L2 | `rename_elsewhere.py` | Dropping a killed program's writes, which are now saved |
| Left | 3 | W3 | `appends.py`: `position_after_an_append_during_a_pause`, `position_of_a_synchronous_append_during_a_pause`, `position_after_a_writev_during_a_pause` | After a fault, the position is silently wrong, which the contract does not excuse. The old mount passed by tracing ([old-sizes.md](old-sizes.md)). |

Some passing cases force their race by stopping the old guard, and now stop the process that runs errands. Nobody has shown that each of those can still fail.
[retired-cases.md](retired-cases.md) also has the deleted cases that were not `fixed`.

## The old mount's other tests
These were compared by name, between ea180212 and the switch.

| Where | Then | Gone or renamed | What became of them |
|---|---|---|---|
| `protocol/client` | 269 | 89 | The rest run on the new client. Those 89 were in `lost_writes` (19), `late_stores` (17), `killed` (16), `long_reads` (12), `other_writers` (8), `holders` (6), `reservations` (3), `size_holds` (2), `unheard` (2), and one each in `locks`, `owed_drops`, `situations` and `stores`. [write-tokens.md](write-tokens.md#the-old-clients-tests) gives the reasons and the replacements. |
| `machine/fuse` | 45 | 44 | They were unit tests of that crate's own types. `lab/kernel` tests the new rules against a model of Linux. |
| `lab/posix/scenarios` | 233 | 8 | Five fall under the contract, and two tested the guard and the lack of timeouts ([retired-cases.md](retired-cases.md)). `a_file_gets_the_time_of_its_last_write` became a looser one, with a verdict in checking.md. |
| `lab/check` | | 2 | They tested the checker's excuse for a refused link, which has gone. |
