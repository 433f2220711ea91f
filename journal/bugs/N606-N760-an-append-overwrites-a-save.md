# N606 and N760: an append with `RWF_APPEND` overwrites a saved one

N606 was found by an independent record of clients' requests, at `40c8c4e3`. N760 was found by reading, in the search for the same mistake elsewhere.

## How it showed
Lines whose `fsync` had succeeded were replaced by another append, with no error. Against P6.
- **With no fault,** 130 of 638 lines, where the appender also wrote to a file that it had locked.
- **Through a cut,** every time, for an append with `RWF_DSYNC` that was under way.
- **N760.** A machine made an append with `O_APPEND` and then one with `RWF_APPEND`, and was cut off before it had saved them. Another machine appended a shorter line. The first append then landed further on, and the second on top of its end.

## Cause
Linux does not pass `RWF_APPEND` on. A write at the true end of a file lands in the same place either way, so the node does not look at its call, and takes it for a write in place. That is a guess, and it holds only while the file keeps its size.
But the write could then wait, for a locked file's save, for room or for its commit, and lose its token. It got the token again, and kept its offset.
A write whose call has not returned is rightly not checked against what others have saved, since it follows all of that.

In N760 the token was never lost before the call returned. The size itself was a guess, since it counted an unsaved append.

## Fix
**A guessed place expects its size** (`Write::expected_size`). The client checks that in the step in which it takes the write. If the write is saved before its call returns, its commit carries `ExpectSize`, which every level has.
If either check fails, the write has done nothing, and `Vfs::write` places it again, now by a look at its call. A call that cannot be seen gets `EAGAIN` or `EINTR`, as after any such collision.

No guess rests on an unsaved append. The call is looked at instead. If it cannot be seen, the appends are saved first.

| Weighed | Verdict |
|---|---|
| Look at every call that aims at the end | Every plain save would pay for a read of `/proc` in each write, and io_uring would stay open. |
| Have accepted writes expect their size too, after an absence | Two machines that fill separate parts of a growing file would lose writes that they keep today. Where the other machine has used the same bytes, the write is dropped already. |
| Take a write back as soon as its token goes | It needs no manager, but a commit that is on its way must be judged there anyway. |

## What failed
- The first version kept its guard against a rising size through the second placing. A refusal then waited for ever for the size that the guard held back. The test of a cut showed that at once.
- To let a guessed write's next piece count as an append too, it was noted as a seen append is. A plain write after another machine's truncation was then refused. It now counts only while its call may be going on.

## Cost
One more comparison for each write at the end of a file. A write at the end behind an unsaved append costs a look at its call, or one commit if that cannot be seen. No format changes.

## Tests
`lab/kernel/tests/kernel/guesses.rs` forces all three, for both kinds of handle, with calls that can and cannot be seen. On real nodes they are `writes/append_beside_a_locked_file.py` and `writes/append_through_a_cut.py`. All failed before.
The first of those scripts passed without the fix until its locked file was made slow to save.
