# Bounding the work under a node's lock

## The problem, and how we knew
A node's logic runs under one lock, and probes and lease renewals need that lock too. One `close` of a 3 MB file (50,000
pieces of 64 bytes, overwritten, then 20,000 patches in front of them) froze three to five of twelve nodes, and the cluster
was still unavailable ten minutes later. Each patch stepped again over the 50,000 deletions in the same plan. The frozen
manager was replaced, and the client sent the same commit to each successor. Overwriting a file of a million pieces failed
with `EFBIG` and lost the writes, and `ls` of files with long lists of attribute names asked for ever for an answer that was
too long to send.

The simulator had seen none of this, for two reasons: computing took no simulated time, and its files were small.

## Publishing a write that covers any number of extents
One `write` must appear whole, and it can cover a million extents. So no bound on the size of a request bounds its plan.

| Option | |
|---|---|
| Make the quadratic scan linear | A million extents are still seconds of work and a 47 MB entry. |
| Refuse the commit, as before | `write` had accepted those bytes. |
| Have the client split its commit | The client does not know what a write covers, and half of a write must not show. |
| Record the commit, apply it in steps, and make readers wait | Simple, but readers would wait for as long as the writer. |
| **Record what is left as pending, and lay it over the extent map** | Chosen. Large holes already worked this way, so it replaces a mechanism. |

A commit has at most 2,048 writes. It is first reduced to replacements that do not overlap, in file order, so one forward
cursor serves them all. It removes at most 512 old extents, and stores the other replacements as pending records. The
manager merges those 512 extents at a time, and finishes that before it answers or changes the file's contents again. An
ordinary save leaves nothing pending, and is still one Raft entry.

Steps are not pipelined. That would shorten the one writer's wait, but the followers' checkpoints would fall behind, and a
follower with a full log takes no entries for any of its shards.

## Sharing the lock
Bounded steps are not enough, because a hundred of them can be ready at once. Code whose cost depends on a user's data calls
`Host::charge` and `Host::give_way`. After 2 ms of work such tasks queue, and the lock is left free for a quarter as long as they
have held it. Leases, probes and Raft never queue there.

Work is counted, not timed, so that seeds replay. The simulator makes a node deaf for as long as a turn costs, if that is at
least 1 ms, and fails a seed at 50 ms. The prices were set against the thread's processor time in the simulator, in the
lightly optimised test build:

| Turn | Charged | Measured |
|---|---|---|
| A commit of 2,048 writes | 4.5 ms | 8 to 11 ms |
| A read over 16,000 unsaved writes | 11 ms | 13 ms |
| Giving up one token (before it had a price of its own) | 0.8 µs | about 10 µs; now charged 4 µs |

Counting only sees code that counts. So the simulator was patched for a while to print the real processor time of each turn
beside its charge, and that found what reading had not:

| Turn | Before | After |
|---|---|---|
| Dropping 70,000 idle tokens, or all those of an ended lease or term | 220 to 410 ms | steps of 512 |
| Reading 60,000 extents in one call | 136 ms | steps of 512 |
| Buffering 200,000 tiny writes and reading them | 561 ms | 13 ms; a buffer holds 16,384 edits |
| Evicting a sixteenth of a full token table (charged) | 49 ms | steps of 512 |
| Applying 42 large commits after a slow sync (charged) | 54 ms | a shard has 8,192 such writes in flight |

Real nodes meter their own turns as `node_long_turn_seconds`, which includes any time for which the thread had no core.

## Requests
- A page of a listing counts names and a fixed cost for each item. After one large inode it goes on with names alone. Only
  stopping the page there would have taken a call for every two names.
- A request or reply that is too long to send is an error for the caller, which does not try again.
- The limit of 16,384 requests in hand is kept for each method. One limit for all let waiting users shut out the Raft and lease
  traffic that they were waiting for.
- A request that crashes its managers is given up (`meta/poison.rs`). A limit on attempts or on time was ruled out, because
  calls must wait out any outage. A failure counts only if the manager answered a ping, fell silent within a second of getting
  the request, and then lost its term. Four of those, with pauses of 4, 8 and 16 s, end the call with `EIO`. Pings begin after
  two nodes have fallen silent, so about six managers crash in all. A commit that is given up like this loses its writes, and
  `close` reports that. A record that crashes whoever reads it is not covered. A manager that panics now says so, which
  ends the call after two ([H13](bugs/H13-umount-warm-and-poison.md)).

## On real processes
Twelve nodes of the test build, on a host with a load of about 200, so the times are rough. Other users saved small files on every node.

| | Before | After | Slowest save by another user |
|---|---|---|---|
| The `close` of the 3 MB file | nodes frozen | 1.0 s | 0.1 s |
| Overwriting a million pieces | `EFBIG` | 19 s | 0.1 s |
| `ls` of 1,024 names with 128 KiB of attribute names each | never ended | under 0.1 s | 0.1 s |

No lease ended. In an earlier run of the million pieces, which took 56 s, the busy manager handed its shards on for lagging, and its
successors finished the merge. Both bugs are planted in `lab/sim/planted`. `sim --heavy` catches the unbounded commit in 10 seeds of
30, and the listing in 10 of 17.

## What went wrong
- The first `give_way` gave each run of the executor a new allowance. Four hundred ready tasks then each took a step of 6 ms
  without queueing, ahead of the request that the test was timing. The allowance now returns only when no task is ready.
- The first queue was a semaphore that the waiter held. A future can stop being polled without being dropped, and then it keeps
  its permit. See [cold-metadata.md](cold-metadata.md) for the seed that showed this.
- The first relocation still scanned once for each piece, over deletions in the tip of the log. The simulator's new limit found
  that as a turn of 428 ms.

## Left as it is
- A node that loses a term or its lease still drops its tokens for the kernel's pages in one step, because reads wait on each by
  name. That passes 50 ms at about 12,000 files that were mapped in the last five minutes.
- In the simulator, what a long turn sends leaves at its start. Only what arrives has to wait.
- The store, the cache and repair are not charged for their work, apart from their messages.
