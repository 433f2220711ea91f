# J18: an append in pieces can be torn

What [N155](N155-a-stall-tears-an-append.md), [N156](N156-a-direct-append-was-split.md) and [N190](N190-an-append-that-waited-for-memory-was-short.md) have left, found by a reading of those entries. **It is open, and no cure has been built.**

**How it shows.** An append stalls for 10 s between two pieces while another machine wants the file. Its first piece is saved, and it returns a short count. So a log keeps part of a record.

**Cause.** The node must answer the first piece before Linux sends the rest, and Linux then counts it as written, whatever becomes of the rest.

| Idea | Verdict |
|---|---|
| One request for the whole call | It [cannot be had](../escorts.md#what-is-left-of-a-write) for a cached write, nor for a direct one of over 256 parts. |
| Take the first piece back | The short count would then name bytes that are not there. |
| Wait without a limit | The call may be waiting for that very recall. |
| Let the token go, keep the first piece unsaved, and append it with its rest | Only reasoned, and the one to try. The piece must become a batch of its own, so that earlier writes are saved without it. A recall must then go on while the call has the inode's lock, and a guessed place must become an append. It does not help a piece with `O_SYNC`, which has been saved. |

**Test.** `an_append_that_stalls_for_too_long_is_whole` in `lab/kernel`, which is expected to fail.
