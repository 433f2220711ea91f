# H25: a node grows without bound while two machines keep storing to one mapped file

**Found by** a tester of the clients, on real mounts. It is open.

## How it showed
Programs on two machines mapped one file of 16 MiB, and each kept storing to a byte of its own in every page. Nothing happened until something saved the file, which here was one `sync`.
From then on one of the two nodes grew: with a cache of 16 MiB, to 372 MiB after 5 s, 939 MiB after 20 s and 2,077 MiB after 60 s. That was a debug build. An optimised one on a crowded host reached 692 MiB in a minute.
In that run the `sync` had not returned after a minute. That was before the fix of [H24](H24-a-rename-never-caught-up-with-a-writer.md), and was not traced. Whether the memory is given back once the programs stop was not measured.

## The cause
Each commit of one machine makes the other's kernel drop its pages, which hands their stores over to the buffer. The program there fills the pages again at once, and goes on storing.
Stores that are handed over during a drop are let in even if the buffer has no room (`wait_for_room` in `client/writer.rs`), since the commit that would make room may be waiting for that very drop.
So nothing slows the program down. Meanwhile each batch of stores is committed alone, and a machine that has fallen behind commits fewer than it takes in.

A trace bore that out. In 30 s the buffer of one node went from 71 batches to 953, while that node made 86 commits and the other made hundreds. A third of the slower node's hand-overs found no room, and none of the other's.

## Why it is not fixed
No fix has been tried. Two were considered, and neither is small or sure.

- **A page fill could wait for room.** But a drop waits for fills, the other machine's commit for that drop, and this machine's commits can wait for that one. That is a circle like [H22](H22-a-fill-and-a-roll-call-waited-for-each-other.md)'s.
  The fill would have to wait without keeping its page locked.
- **Later stores could be merged into the batches that are still waiting,** which would bound the buffer by the size of the mapping. But a batch is also the unit of order, of an `fsync`, and of what is dropped with a lease, a lock or a killed program.
  A mistake there would lose stores, which is worse than this bug.

## Test
`programs/memory_of_two_mappers.py`, which is expected to fail. It showed the bug in three runs of three. To stay light, it ends as soon as a node has more than is promised, which took 3 s.
It is marked `race`, since the growth depends on the speed of the disks and processors.

## Cost
None, since nothing has changed.
