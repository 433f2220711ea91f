# Making the old tests able to fail on the new mount

## The problem
Tests that were written for the old mount can pass on the new one without judging anything. Cases marked `race` pass whatever happens. And the planted bugs had been moved to the new client, but many had never been tried there.

## Planted bugs
A build for each would have taken hours. So 34 of those in the client, the mount and their managers went into one build, each behind a variable of the environment. That build was not committed.
33 were tried against every test that their patches name; `quotas-let-files-be-emptied` was not. Of 42 such trials, 37 caught their bug. `writes-need-no-token`, which had been missed before, fails at least nine tests.

| Missed | Why | Now caught by |
|---|---|---|
| `exit-does-not-wait` | The case delayed a save by pausing a machine that had looked at the file, and judged by a later read. It also had no thread inside `close`, which is the one that this bug lets go. | `exit_waits_for_the_cluster.py`, which is new |
| `keeper-leaves-timeouts` | Timeouts end by themselves at the deadline, and a sweep ends those of open files. So it matters only for a file that is not open, in the second after a crash. The runner did not even build the test program that has `keeper.py`. | `attributes_are_no_longer_used_once_a_dead_nodes_pages_have_gone`, which is new |
| `refused-writes-stay` | The patch did no harm: the write still went once it had room, for lack of a caller. A second patch only made the client hang. | The same test, now that the patch has the write accepted |
| `dsync-ignored`, in a drill | The checker writes through the cache, after which Linux sends an `FSYNC` itself. | `a_synchronous_write_is_saved_when_it_returns` |
| `unlock-before-saving`, in a drill | Probably the next holder's read recalls the Write token, which saves the file anyway. The simulator and the client's tests did catch it. | `an_unlock_saves_stores_to_other_files` |

## Cases that showed something else
- **L30 had gone, and its case still failed.** Its control, which nobody ran, failed too. The program that filled the cluster lost writes, and was the holder's own user, so the unlock's `EIO` was right. With two users it passes, and still fails on the old mount. The form with one user also passed once, in five runs, which was not traced.
- **The cases of L26 and W21** also had one user, for whom the contract demands those errors. They now have two.
- **Two cases took the node's child for the guard.** That child now runs errands, and the keeper is no child. `threads_for_many_dirty_files` and `hold_limits.py starved_guard` now look at the keeper.
- **`starved_reader.py guard_is_killed` could not fail,** and is deleted. It waited for a loan of niceness, and the new mount lends real-time priority for 200 µs instead. No test kills a node within that time.

## The cases marked `race`
Thirty ran on the new mount, two at once. Two runs of each had only two cores. Their new marks are in `lab/bugs/on-new-mount`.

| Outcome | Cases | Mark |
|---|---|---|
| Showed its bug in at least five runs of five | 8 | `open` |
| Did not show it in at least eight runs | 14, with L30's | `fixed` |
| Did not show it either, but nothing has closed the race | `unrelated_sender`, `write_from_a_mapping`, `stores_saved_by_munmap`, `punch_beside_readers by_madvise`, `hold_limits starved_guard` | Still `race`. They have not been forced. |
| Showed it in five runs, and then not in three tries on a later commit | `exit_while_looked_at` | Still `race` |
| Cured meanwhile | `failed_write_at_a_stop`, `stores_into_new_holes by_madvise` | `fixed` |

A `fixed` mark speaks only for its script. The narrower triggers that are left of L13, W20 and W37 now have no test. B17's has a new one, `appending`.
The cases of L18 and B6, and the Rust tests that are marked `race`, were not looked at.

## Since the old mount has stayed
Most of this was done while the old mount was deleted. The planted bugs now patch the old client again. Their forms for the new one are in `lab/sim/planted` at f59829ef.
That commit also has the scripts without their dead parts, and with the changes above to `beside_a_lost_lock.py`, `held_copies.py`, `hold_limits.py` and `starved_reader.py`. Take them from there at the switch.
