# Thousands of files on one machine

**The problem.** One job's files cost every user of its machine: a restart beside 10,000 stood still for 80 s, and stores in 7,000 hung it (N660, N661, N666, N668, N669 and N1061 in [bugs/](bugs/README.md)).
All had one of three causes. A call walked all open files. An event began work for each of them at once. Or N callers each did work that would have served them all.

## Sets in place of walks
`OpenFiles` keeps the files that are mapped, locked and written, and `Pages` those that are being filled or are behind after a lapse. `all()` is left to what happens once to the whole node. Each walk is charged as work, so that tests can count it.

## A bound that cannot close a circle
A drop waits for a write-back, that for a commit, and that for another machine's recall, which may wait for a drop there. So a plain semaphore on drops could deadlock two machines, and a dead shard's files could take all its places.

| Option | Verdict |
|---|---|
| Give a place back after a fixed time, as purges do | On an overloaded machine every job outlasts that time, so the bound would go just when it is needed. Only reasoned. |
| Stop counting the jobs under way once none has ended for 250 ms | Chosen, as `host/throttle.rs`. While work gets on, the bound is exact. In a standstill it grows by one width every 250 ms. |

A long standstill can still reach the bound on threads, so a quarter of those are kept for errands that wait for no page (`mount/linux/lines.rs`).

Recalls and the keeper's sweep are not throttled, so no other machine's wait and no deadline depends on a line. The node's own drops after a lapse only follow the keeper's. They have a line for each user, and another for files that cannot be dirty. A file that a program waits for leaves its line.

## Shared rounds
`host/rounds.rs` gives each caller a round that begins after it has asked. With a single round at a time, a second unlock would wait for the rest of the first one's. So four run at once, and ordinary loads behave as they did. An exit then costs a few rounds for each step, where it cost one for each lock.

## Wrong guesses
- The stop's 9 s for 2,400 files were put down to its drops. Half of them were a needless collection afterwards.
- The bound on drops was thought to change nothing but time. It also delays the renewal of marks, which gave a false `EIO` (N669).
- Commits and marks were expected to need a throttle too. They did not, since requests already wait at their sender.

## Keeping it so
`lab/kernel/tests/kernel/thousands.rs` opens five kinds of file, 200 and 2,000 of each. It counts the charged work and the errands of a bystander's calls, and of an exit, a pause, a restart and a crash for each file. It fails if either doubles, or if over 500 errands run at once.
With the bounds lifted, and a walk put back into `fsync` and into locking, the five that were run failed. A walk that is not charged would escape it. Two costs still grow: [N1060 and N1062](bugs/N1060-N1062-calls-that-grow-with-a-job.md). Each gap in the requests' numbers also still walks the files that have a writer.
