# J18: an append in pieces can be torn

What [N155](N155-a-stall-tears-an-append.md), [N156](N156-a-direct-append-was-split.md) and [N190](N190-an-append-that-waited-for-memory-was-short.md) have left, found by a reading of those entries. **A stall alone no longer tears an append. The rest is open.**

**How it shows.** An append stalls for 10 s between two pieces while another machine wants the file. Its first piece is saved, and it returns a short count. So a log keeps part of a record.

**Cause.** The node must answer the first piece before Linux sends the rest, and Linux then counts it as written, whatever becomes of the rest.

| Idea | Verdict |
|---|---|
| One request for the whole call | It [cannot be had](../escorts.md#what-is-left-of-a-write) for a cached write, nor for a direct one of over 256 parts. |
| Take the first piece back | The short count would then name bytes that are not there. |
| Wait without a limit | The call may be waiting for that very recall. That can be looked for, so it was built in part: see below. |
| Let the token go, keep the first piece unsaved, and append it with its rest | Only reasoned, and the one to try. The piece must become a batch of its own, so that earlier writes are saved without it. A recall must then go on while the call has the inode's lock, and a guessed place must become an append. It does not help a piece with `O_SYNC`, which has been saved. |

## The call keeps its turn
A recall now waits for the rest however long its thread stands still, as it already did for the inode's lock. After 10 s it cuts the call short only if the rest is in hand and stuck, or may be waiting for another machine, and only once that has lasted for 2 s. Without those 2 s, the rest's own arrival would count as being stuck. A stop still cuts it short.

A save cannot wait like that. Every unlock saves all files of its machine, so one user with a buffer that never comes would keep every other user's locks. After 10 s it therefore takes the first piece, and the token is kept for the rest.

**Cost.** Other machines' writes and reads of that file wait for as long as the call stands still, where they waited 10 s.

**What is left.** The saved piece stays alone if the node then loses its lease, crashes or stops. So it does in a circle, and with `O_SYNC`.
Cutting the piece off its batch would let the earlier writes be saved without it, and the rule for stranded appends would then carry it past other machines'. It was designed and not built. A guessed append's pieces look just like one thread's successive calls, so the node would have to guess where the call began.
Too long a guess would confirm a save that lacks writes which have returned, and that is worse than a short count.

**Tests,** in `steps.rs` of `lab/kernel`. `an_append_that_stalls_for_long_is_whole` failed before. The test after it is for the bystander's unlock, and `so_is_one_whose_node_is_then_cut_off` is expected to fail.
