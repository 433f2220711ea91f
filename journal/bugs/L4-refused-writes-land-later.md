# L4: a call that gave `ENOSPC` took effect later

**Found by** the first audit of the code, in its parts on metadata, and on writes and locks.

**How it showed.** An `O_DSYNC` append that was refused and made again was in the file twice. A refused punch later zeroed saved bytes. And a save whose `fsync` and `close` had failed landed on
another node's later save, because a viewer had the file open.

**Cause.** Those calls put their edit in the buffer and returned the result of an `fsync`, and the edit stayed. Writes waited for room while the file had any handle.

**Fix.** Such a call's edit is *tentative* (`client/writer/tentative.rs`). It has a batch of its own, which no reader sees, and which is taken back if it or an earlier batch finds no room, or its caller goes away.
It is never taken back while a commit that names it is unanswered. That covers `O_DSYNC`, `fallocate`, `copy_file_range` and the writes on a nearly full cluster.

Each batch knows the handles that wrote it, and waits for room only while they are all open (`client/writer/give_up.rs`). Later batches of those handles go with it, so no output has a gap.

Two more of the family were found. A signal that a program handles could end `ftruncate`, `chmod`, `fallocate` or a copy with `EINTR` after ten seconds, and the change was then made all the same. Those calls now wait, as `write` does.
And emptying a file dropped its waiting writes before the truncation was known to have succeeded.

**Tests.** In `lost_writes.rs` of `protocol/client`: `a_refused_write_or_punch_never_lands` and `a_failed_save_waits_for_room_only_while_its_own_handle_is_open`. The scripts under L4 in `lab/bugs/cases`,
of which `interrupted_changes.py` is new. The planted bug `failed-saves-wait-for-viewers`.

**Cost** (reasoned). A synchronous write no longer shares a segment with the buffered writes before it. If two handles have written to one batch and one is closed on a full cluster, both lose their writes, and both are told. No format changes.

## Review
`interrupted_changes.py` now also makes a `chmod` and a `copy_file_range` under signals. The first waited, and was done. The second failed, and was not done. Nothing was found.
