# The tests that went with the old mount

[new-mount-gate.md](new-mount-gate.md) counts them. These were the two lists, with their reasons.

```
# The cases whose mark on the new mount differs from that in the file `cases`. Each line is a mark and a case's command.
# There are two more marks, for cases that are not run on it:
#   contract  It holds a rule that the new mount changes on purpose. lab/posix/scenarios/contract.py holds the new rule.
#   gone      It tests only machinery that the new mount does not have.


# An unlock that finds no room fences its user's mappings, so the daemons that these wait for get SIGBUS. The first replaces the others.
contract  outside/orphans_store_on_a_full_cluster.py
contract  outside/strangers_unlock_on_a_full_cluster.py
contract  outside/strangers_unlock_on_a_full_cluster.py spared
contract  outside/descriptor_sent_under_a_lock.py
contract  outside/descriptor_sent_under_a_lock.py opener_lives

# Change 1: a buffered read may show parts of a write that it overlaps.
contract  known/long_read.py
contract  known/long_read.py preadv

# Change 3: a lost lock's holder may read, and all programs of its user are stopped.
contract  writes/waiters_beside_a_lost_lock.py
contract  writes/waiters_beside_a_lost_lock.py log
contract  outside/reads_under_a_lost_lock.py
contract  outside/looks_under_a_lost_lock.py
contract  outside/looks_under_a_lost_lock.py shared_pages
contract  outside/strangers_to_a_lost_lock.py sent

# Change 4: what Linux answers unasked may be old on a node that is away.
contract  record/stale_on_absent_node.py pause_node getcwd
contract  record/stale_on_absent_node.py kill_node getcwd
contract  record/stale_on_absent_node.py pause_both kill_both getcwd
contract  record/stale_on_absent_node.py pause_node pause_both new_owner
contract  record/stale_on_absent_node.py kill_node kill_both new_owner
contract  record/stale_on_absent_node.py pause_node kill_node fionread
contract  record/stale_on_absent_node.py kill_both fionread
contract  kernel/old_paths.py cut_off
contract  kernel/old_paths.py path_after_a_long_write
contract  kernel/old_paths.py starved_program
contract  kernel/old_paths.py path_straight_after_a_long_write
contract  kernel/old_paths.py starved_in_a_write
contract  kernel/old_paths.py slow_repair
contract  kernel/old_paths.py guard_is_killed_during_a_pause
contract  kernel/old_paths.py starved_guard
contract  kernel/old_paths.py link_in_proc
contract  kernel/old_paths.py debugged
contract  kernel/old_paths.py thread_with_its_own_directory

# These test that tracing harms no program, or which programs are traced. Nothing is traced now.
gone      kernel/held_programs.py forks_and_signals
gone      kernel/held_programs.py guard_is_killed
gone      kernel/held_copies.py guard_comes_before_other_sessions
gone      kernel/guard_in_a_new_namespace.py
gone      kernel/held_copies.py other_work_goes_on
gone      kernel/held_copies.py job_control
gone      kernel/held_copies.py sent_beside_another_mount
gone      kernel/held_copies.py service_manager_of_a_container
gone      kernel/held_copies.py waiting_read
gone      kernel/hold_limits.py waits_are_not_interrupted
gone      kernel/hold_limits.py handlers_still_interrupt
gone      kernel/old_paths.py long_calls
gone      kernel/old_paths.py busy_writer
gone      kernel/old_paths.py long_write_amid_signals
gone      kernel/old_paths.py write_outlasts_the_hold handler_ends_a_write
gone      kernel/old_paths.py guard_is_killed_during_a_write node_is_killed_during_a_write
gone      kernel/old_paths.py reader_leaves_during_a_write
gone      kernel/old_paths.py filter_forbids_the_rest
gone      kernel/old_paths.py let_go_at_a_call
gone      kernel/old_paths.py waiting_programs_can_be_ended
gone      kernel/old_paths.py guard_falls_silent_during_a_write
gone      kernel/old_paths.py calls_outlive_their_guard
gone      kernel/hold_limits.py long_write
gone      kernel/hold_limits.py new_debugger

# These need the reserve guard, or the search for the holders of old locks. keeper.py strikes the keeper instead.
gone      outside/start_during_a_long_search.py
gone      kernel/absent_guard.py killed_with_a_new_guard
gone      outside/strangers_to_a_lost_lock.py beside_a_stopped_reserve
gone      outside/strangers_to_a_lost_lock.py killed_beside_a_stopped_reserve
gone      outside/strangers_to_a_lost_lock.py told_to_stop_after_a_restart

# It sets `max_background` to 1, to stand for the old mount's 128 requests all being taken. `with_the_usual_room` replaces it.
gone      kernel/punch_behind_waiting_fills.py punches

# It needs a node that drops a killed program's writes. They are now saved.
gone      writes/rename_elsewhere.py

# Open bugs of the old mount that the new one does not show.
# The old mount passes these only by tracing programs or reading their memory. See journal/old-sizes.md and journal/writes.md.

# The old mount passes these, and the new one must before it becomes the default. See journal/new-mount-gate.md.
gone      writes/killed_waiters.py held behind_fsync behind_write
```

```
# The scenarios that are not run on the new mount, each with its reason:
#   contract  It holds a rule that the new mount changes on purpose. contract.py or restarts.py holds the new rule.
#   gone      It tests only machinery that the new mount does not have.
#   open      It should pass, and does not yet.

contract  one_read_of_up_to_1020_kib_sees_one_version
contract  dirty_pages_wait_for_a_paused_node
contract  so_do_pages_that_are_being_written
contract  so_do_more_pages_than_the_guard_can_lock
contract  getcwd_waits_for_a_node_that_is_away_while_other_calls_go_on
gone      a_guard_that_is_killed_is_replaced
gone      no_name_or_attribute_ever_has_a_timeout
```
