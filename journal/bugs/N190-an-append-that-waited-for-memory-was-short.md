# N190: an append that waited for memory was short

**How it showed.** Three forms of `security/writes_beyond_a_share.py` failed in CI at `d5f166e1`, with 2 to 12 short counts in 800 writes. The node's log had one "a write has stalled" for each.

**Cause.** Since `f47d798b` a write-only handle is direct, so a long append comes in pieces, and a save waits for its rest ([N156](N156-a-direct-append-was-split.md)). After 10 s the rest was refused.
But the rest had arrived. It stood in line for its user's share, and for room in the buffer, behind hundreds of other writes. So a slow host was enough.
With 128 long appends it is even a circle: their first pieces fill the buffer, and are not saved until the rests have room.

| Option | Verdict |
|---|---|
| Stop the clock while the node has the rest in hand | Not built. The circle would never end. |
| Let a rest go to the front of both lines | Not built. It ends neither the circle nor a slow cluster's 10 s. |
| Let a rest pass both bounds | Not built. One long append could then take any amount of memory. |
| **After those 10 s, save the first piece apart, and keep the token for the rest** | Chosen. A piece with `O_SYNC` is treated so already. While the token is only kept, a request that the node has in hand is not timed. |

**Test.** `appends_that_wait_for_memory_are_whole` in `lab/kernel` forces the circle, and fails without the fix. Its first form passed without it, since each rest came before the buffer was full. The node is now suspended until all first pieces have been sent.

The three real forms were also run side by side on two cores of a busy host, once before the fix and once after. All three failed before, and all passed after.
One of those failures also had `ENOMEM`. **With the fix, `paused` still failed in one run of three,** with 81 `ENOMEM` and no short count, on a host whose disk was overloaded. That was not traced. By reading, the keeper refuses writes once it is 384 MiB ahead of its spill file (`keeper/stand_in.rs`), which is the open rest of S8.

**Left.** The circle still costs its 10 s. A recall or a stop still cuts such an append short after 10 s, since the memory may be held by writes that wait for the recalling machine. So does a lease that is lost after the first piece has been saved apart. Those are part of the open bug J18.
