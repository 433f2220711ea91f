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
- **L30 had gone, and its case still failed.** Its control, which nobody ran, failed too. The program that filled the cluster lost writes, and was the holder's own user, so the unlock's `EIO` was right. With two users it passes.
- **The cases of L26 and W21** also had one user, for whom the contract demands those errors. They now have two.
- **Two cases took the node's child for the guard.** That child now runs errands, and the keeper is no child. `threads_for_many_dirty_files` and `hold_limits.py starved_guard` now look at the keeper.
- **`starved_reader.py guard_is_killed` could not fail,** and is deleted. It waited for a loan of niceness, and the new mount lends real-time priority for 200 µs instead. No test kills a node within that time.
