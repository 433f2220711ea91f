# One mount

## The problem
larkfs carried two mounts for two rounds. The second had [failed its gate](new-mount-gate.md) twice, so users kept the first. Each fix was made twice, and CI ran the second in 31 cases of 696.

| Measured independently, at 0b44131a | The default mount | The other |
|---|---|---|
| 32 MiB read warm, in calls of 8 KiB | 154 ms | 10 to 12 ms |
| SQLite scans 10 MB | 107 ms | 14 to 17 ms |
| 10 MB written in calls of 4 to 13 KB | 80 ms | 146 to 164 ms |
| Saved data lost, in a million calls under 288 faults | None | None |
| Programs that had to start again after 52 crashes of a node | 461 | 16 |
| Waits of over 5 s on healthy nodes | 0 | 256 |
| Oldest Linux | 6.6 | 6.1 was run |

## The options
| Option | Why not |
|---|---|
| Keep both until the second passes a gate | That was tried twice. While the first was the default it got the fixes, so the second's list never shrank. |
| A third design | FUSE sends no request before a load, a store or the copying of a cached write. Any design that keeps open descriptors fresh needs the same sweeps and settling. |
| Revert the commit that had brought the first back | It conflicts in 47 files, and removes what managers need for nodes that still have the first mount. |
| **Delete the first by hand, and then cure the second's rows** | Chosen. |

The deletion took 41,000 lines. The keeper's mount took over every test at once, and the cases that it failed were listed as open until they were cured.

## What stays of it
Clusters of 0b44131a upgrade one machine at a time, so managers still answer its default mount. `larkfs node --new-mount` is ignored and not refused, because `larkfs restart` hands the new program the old one's arguments and configuration file.
**The cost:** the old client's tests were the only ones in the simulator of what managers do for it, such as `killed_writers.rs` and `size_holds.rs`. Only the real upgrade of `lab/formats/mixed-versions` runs that code now.

## The tests that went
[fixed-cases.md](fixed-cases.md) and [retired-cases.md](retired-cases.md) have the reasons from the first attempt at this switch. That attempt also retired the cases on lost locks, which this one did not.

These cases tested only tracing, the guards, or the search for a lock's holders:

- `security/writes_beyond_a_share.py`: `refusable old_kernel`
- `outside/closed_lock_beside_a_crowd.py`: plain, `still_open`, `old_mount_in_use`
- `kernel/held_programs.py`: `forks_and_signals`, `guard_is_killed`
- `kernel/held_copies.py`: `guard_comes_before_other_sessions`, `other_work_goes_on`, `job_control`, `sent_beside_another_mount`, `service_manager_of_a_container`, `waiting_read`
- `kernel/guard_in_a_new_namespace.py`
- `security/starved_reader.py`: `faulting guard_is_killed`
- `outside/start_during_a_long_search.py`
- `kernel/absent_guard.py`: `killed_with_a_new_guard`
- `kernel/punch_behind_waiting_fills.py`: `punches`
- `kernel/hold_limits.py`: `waits_are_not_interrupted`, `handlers_still_interrupt`, `long_write`, `new_debugger`
- `kernel/old_paths.py`: `long_calls`, `busy_writer`, `long_write_amid_signals`, `write_outlasts_the_hold handler_ends_a_write`, `guard_is_killed_during_a_write node_is_killed_during_a_write`, `reader_leaves_during_a_write`, `filter_forbids_the_rest`, `let_go_at_a_call`, `waiting_programs_can_be_ended`, `guard_falls_silent_during_a_write`, `calls_outlive_their_guard`
- `outside/beside_a_lost_lock.py`: `new_acl`
- `outside/strangers_to_a_lost_lock.py`: `beside_a_stopped_reserve`, `killed_beside_a_stopped_reserve`, `told_to_stop_after_a_restart`
- `operations/listed_before_it_works.py`

These held a rule that has changed on purpose, either one version for each buffered read, or fresh answers from Linux itself on a node that is away. `lab/posix/scenarios/contract.py` holds the new rules.

- `record/stale_on_absent_node.py`: `pause_node getcwd`, `kill_node getcwd`, `pause_both kill_both getcwd`, `pause_node pause_both new_owner`, `kill_node kill_both new_owner`, `pause_node kill_node fionread`, `kill_both fionread`
- `known/long_read.py`: plain, `preadv`
- `kernel/old_paths.py`: `cut_off`, `path_after_a_long_write`, `starved_program`, `path_straight_after_a_long_write`, `starved_in_a_write`, `slow_repair`, `guard_is_killed_during_a_pause`, `starved_guard`, `link_in_proc`, `debugged`, `thread_with_its_own_directory`

| Other tests | What replaces them |
|---|---|
| The scenarios `one_read_of_up_to_1020_kib_sees_one_version` and `getcwd_waits_for_a_node_that_is_away_while_other_calls_go_on` | Those of the two changed rules, in `contract.py`. |
| `dirty_pages_wait_for_a_paused_node`, `so_do_pages_that_are_being_written`, `so_do_more_pages_than_the_guard_can_lock` | They are back in `stores.py`, the last as `so_do_thousands_of_pages`. |
| `writes/rename_elsewhere.py` | It needs a node that drops a killed program's writes, which are now saved. `rename_after_a_crash.py` also has a mark that outlives its node's restart. |
| `a_guard_that_is_killed_is_replaced`, `no_name_or_attribute_ever_has_a_timeout` | They tested deleted machinery. `keeper.py` strikes the keeper. |
| `the_new_client_breaks_no_promise` | It had become the same test as `the_first_seeds_break_no_promise`, which has its assertion. |
| `the_new_mount_breaks_no_promise_under_the_model_of_linux` | It is renamed `the_mount_breaks_no_promise_under_the_model_of_linux`. |
| `a_cluster_with_both_mounts_breaks_no_promise`, `a_save_with_the_default_mount_waits_for_that_sweep_too`, `saves_with_the_default_mount_overtake_no_grant_to_a_writer` | They ran the deleted client. The real upgrade has both mounts, but does not force these two races. |
