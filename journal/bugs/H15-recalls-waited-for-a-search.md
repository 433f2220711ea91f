# H15: Calls waited for up to a minute while a file was truncated, stored to and written

**Found by** the fourth outside check of the promises.

## How it showed
With no fault, five of eight runs of `lab/outside/tangle.py` had calls that waited for over 15 s. Twice a healthy node's lease was ended, because it answered no recall. The fix of [W2](W2-old-pages-and-sizes-on-a-healthy-node.md) had caused it.

## The cause
Where a truncation keeps old pages, a recall was answered only once the guard had looked at every process of the machine, or after five seconds. That search began again for each recall of any file,
and one call can wait for several recalls in turn. It showed on a host with over a thousand processes and a load of over 200, and not in a process namespace of its own.

Among 300 processes with 19,000 descriptors each, single recalls waited the whole five seconds for the search. The waits of 15 s were not caught with that timing in place, so their cause is inferred from this.

## The fix
The guard looks first at the file's latest readers and their descendants, which are nearly always all the programs that have its pages. A recall now waits for those to be held, and at most 250 ms
for the rest of the search, which goes on afterwards (`guard/hold.rs`). In the same crowd the longest wait for the guard fell from 5.2 to 1.1 s, and the longest call from 8.7 to 3.2 s, in one run each.

## The tests
`a_recall_waits_for_the_readers_to_be_looked_at_and_not_for_all_other_processes` tests the rule. No test on real nodes fails reliably without it, since that takes an overloaded host.

## The cost
A narrow case of W2 is open again: another program can see old pages until the search has found it. Waiting for it was worse, because an ended lease drops writes and locks.

## Review
Only read, and no fault was found. A process that ends, or whose look is stuck, does not keep the recall waiting. The wait for the readers and their descendants is still bounded only by five seconds,
so a reader with very many descriptors or children can presumably bring the long waits back. That was not run.

## A reader with a crowd of children
**How it showed.** That was then run: a reader with 300 children of 19,000 descriptors each, while two machines store to the file and truncate it, all on two or four cores of an overloaded host.
Saves took 7 to 27 s, against 1.9 s with one child. Timers in the guard showed recalls waiting their whole five seconds for the readers, one after another. No load gave old bytes.

**Causes.** One look at all those descriptors takes longer than five seconds. Also, each recall began the search again from the lowest process number, so a stream of recalls kept it from ever reaching the last processes, which were never held.

**Fix, of the second cause only.** Processes that are still waiting keep their turn, and a recall does not wait for the readers of later ones (`Progress::queue_again`).
The test is `a_later_search_takes_no_turn_from_the_processes_that_an_earlier_one_has_yet_to_reach`. No cost is known, and no gain was measured on real nodes.

**Left open.** The first cause. Two cures were built and not kept, because the host was too busy to judge them.
- Taking a reader's child with over 1,024 descriptors to have every file open brought the saves down to about 4 s. But where the guards of two mounts both traced those children, some runs stalled for over a minute, and the reason was not found.
- Running no more looks at once than there are cores keeps the guard from starving its node. It showed no clear gain by itself, and one run with it also stalled for 80 s.

That case is not among the tests, because its millions of entries in `/proc` seem to stall the whole host.

## What is left
A recall still waits up to five seconds for the look at the readers. `but_a_slow_look_at_a_reader_keeps_no_other_machine_waiting` shows that with a search that never ends, and is expected to fail.
Besides the two cures above, the wait could be cut short, now that most mappings need no search ([W2](W2-old-pages-and-sizes-on-a-healthy-node.md)). But a reader's `sendfile` would then give old bytes on any busy machine, which is worse than a wait.
