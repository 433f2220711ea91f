# L1: writes were dropped, and the next `fsync`, unlock and `close` all succeeded

**Found by** the first audit of the code, in its parts on metadata, and on writes and locks.

**How it showed.** On a full cluster, `program > frame && sync frame` ended with status 0, and the frame had 2 of its 16 MiB. And after a pause under a lock, a program that
started any child could unlock, `fsync` and `close` with success, although its write was gone.

**Cause.** A loss was noted only on the handles that were open for writing, and went with the last of them. Every look at that note counted as a report, even the
`FLUSH` of an `exit` or `exec`, whose result the kernel throws away.

**Fix.** The node keeps a record of lost writes for each file (`client/files/lost_writes.rs`). No `close` touches it, and a `close` is no longer a report. The next `fsync` fails, and the next
unlock too, and each handle that was open at the time gets errors of its own. An unlock does not use up the `fsync`'s error, since few programs check it. The exception is the unlock with which a
program starts afresh after another call has failed: that returns the loss itself, because the earlier error may have gone to a child.

| Should `fsync` fail for ever? | |
|---|---|
| Until the file is written again | SQLite syncs a hot journal that it has not written, so it could never recover. |
| **Once, as Linux does since 4.16** | Chosen. A `rename` over another file is stricter ([L2](L2-unsaved-files-replaced-saved-ones.md)). |

The record is bounded without forgetting anything. From 16,384 files on, each write is saved before it returns, and files that have been removed are pruned once a minute. Only stores to mappings
can then add to it. A loss beyond 262,144 files counts for every file until the node is restarted.

**Tests.** In `protocol/client/tests/client/lost_writes.rs`: `a_loss_outlives_its_handles_and_no_close_clears_it`, `each_handle_that_was_open_hears_of_a_loss_and_so_does_an_unlock` and
`a_childs_close_is_no_report_of_a_lost_lock`. The unit test `a_loss_that_does_not_fit_counts_for_every_file`. The scripts under L1 in `lab/bugs/cases`. The planted bug `losses-are-forgotten`.

**Cost** (reasoned). An `fsync` or unlock may report a loss that was another program's, or that another machine has since made good. No format changes.

**Left.** The record is in one node's memory: see L2.

## Review
After a lost lock had been reported by the unlock and by `close`, the file's first `fsync` failed 19 s and many good saves later, although its own write was saved. That stays.
A node cannot know that anybody looked at either result, later writes need not have made the loss good, and `sync FILE` is just such a fresh descriptor. Linux treats an unseen error in the same way.

A write with `O_DSYNC` does not report an earlier loss through another descriptor. It vouches for its own bytes alone.

Since a lock that nobody takes now survives a pause, `unheard_loss.py`, `lost_lock_forgotten.py` and `rename_after_dropped_writes.py` lose no write, and so no longer test this fix. `lost_lock_with_rival.py` makes their calls after a real loss.

A record of 16,384 files had no test. `with_a_crowded_record_each_write_is_saved_at_once_and_no_loss_is_forgotten` is new, and found nothing.

**The late report was narrowed afterwards.** A thread whose `close` of its own descriptor has failed for a lost lock is not told again through a later descriptor that has written. The errors stay for `sync FILE` and for other threads,
and `rename` is refused as before. Test: `a_thread_whose_close_has_failed_for_a_lost_lock_can_begin_anew_and_others_still_hear`.
