# W30: a save is dated before other machines could see it

**Found by** a tester of the clients.

**How it showed.** With no fault, a program wrote a scene in place, and closed it a moment later. In between, `make` on another machine rightly read the old bytes. Every later `make` then took its result for up to date.

**Cause.** A commit carries the time of its last `write`, and that can be a second earlier, or more during a fault. The change time is that of the commit, so an incremental `tar` does find the file.

## Cures that were weighed
The manager could date a commit itself whenever another machine has looked at the file. The modification time would then change with no write, between a writer's `fstat` and its `close`.
A local disk never does that, and the differential test forbids it, so that cure needs more than a new date.

The new mount has since [dated each save by its commit](../write-tokens.md#times-w30-w33), unless a `stat` has shown its time. What is left is the 20 ms for which such a time waits.
No delay could make that nothing, since a time is chosen before its commit recalls the readers. Only a `stat` that saves first would, and that entry says what it costs.

## Tried and undone: dating each save by its commit
Commit 31c7a6cf gave each commit the time at which it was sent. `make_beside_a_save.py` then passed. Two checks of that change, one with real programs and one with a record of calls, found it worse than the bug.
- The error moved from inputs to outputs. A frame whose last `write` came before an edit of its scene was dated after that edit, so `make` kept it for good. That took no fault and only one machine (`programs/output_is_dated_after_a_later_edit.py`).
- The bug stayed for a cut of 0.6 s, since the time was still chosen before the commit arrived. An incremental `tar` misses such a save too (`programs/short_cut_dates_a_save_before_it_was_seen.py`).

So a save bears the time of its last `write` again. One time cannot be both before an edit that followed the `write` and after a build that read the old bytes later still.
A cure must keep others from reading the old bytes once the `write` has returned, which takes a token for writing.

## Fix: the manager dates a save by what others have seen
The two demands conflict only if another machine has read the old bytes since the `write`. So a save keeps the time of its last `write` unless that has happened, and then its manager dates it after the recalls (`manager/src/dates.rs`).
- A read that needs a query says so (`Purpose::Read`). A read from a cache is reported with the token, at its recall or surrender (`Token::Spent`). So a save costs no further message.
- A write that is older than the manager's term has the shard's nodes asked, since only they remember. That is the usual case when a cut writer was the manager too.
- The date is the manager's clock, since a request can sit in a cut connection. If that is behind the request's own time, or 20 s ahead, the latter counts.

**Weighed.** To count every holder of a token as a reader needs no reports, but any `ls` in the last five minutes would bring the undone error back.
To have each opener make the writers save would leave no window without a fault, but each first `write` would recall all tokens, and readers would wait for dead writers.

**Tests.** `dates.rs` in the client's tests, and `programs/build_during_a_cut.py`.

**Cost** (reasoned). Two bounded tables of 16,384 files, one on each node and one for each shard. One more round of recalls for a save that spans a change of manager. **Format:** those two variants, at level 7.

**What is left.** A build that reads before the save and writes after it is newer than the save, as on a local disk if the edit came at the moment of the save.
A reader that is away at the save reports nothing (`and_if_the_reader_is_away_by_then`), and nor do cached reads on the new mount, or any reads below level 7. To count those as readers would misdate outputs after every crash.

## An idle mapping counted as a read
That fix took any page in another machine's kernel for read just now. An independent test of it showed that a viewer which had merely mapped a frame brought the undone error back (`programs/idle_mapping_misdates_an_output.py`).
Such pages now count only as a look. So a program that does read the old bytes from a mapping which was filled earlier still has W30.

## A reader of an emptied file was not counted
**Found by** the check of recorded requests. A save with `O_TRUNC` shows others an empty file until its `close`. `gcc` goes by the size and sends no `READ`, so the save kept its early time, and `make` kept the result.

**Fix.** To open an empty file only for reading now reads it (`fuse/calls/files.rs`). A file that is emptied after its reader's `open`, and whose size alone is then looked at, is still only looked at.

**Test.** `programs/build_from_an_emptied_file.py` failed in six runs of six. **Cost** (reasoned): at most one more question to the manager for such an `open`.

## A reader that is away at the save: fixed
**Cause.** A read was remembered only by its reader and by the manager of the day. So it took two absences to lose a cached read, and only one for a direct read on the manager's own machine, which the row had not said.

| Option | Verdict |
|---|---|
| Count a lost holder of the inode's token as a reader | It may only have listed the directory. That dates an output after a later edit, which is the undone error again. |
| Record every read of a marked file in the shard | A log and a file that is open with `O_RDWR` stay marked for hours. Each follower's turn would cost an entry. |
| **Record only a read that does not wait for the writer** | Built (`EarlyRead`, level 8). |

Such a read is the first since a writer's lease has ended, a direct one beside the holder of a writer's token, or one whose recall has left writes unsaved. An absent writer accepts no write, so one record covers all of its writes.
Until that record is there, the file's `Token::Inode` is withheld, since a node could read under it without asking. Afterwards the file is cached like any other.

**Cost** (counted, not timed). Each `stat` of a dead writer's file asks its manager until somebody has read that file. A direct read beside another machine's writer, which always asked, now also waits for one entry in the log.
Below level 8 nothing changes. No test has the writer that is present but cannot save.

**Tests.** In `times.rs`, `even_if_the_reader_is_away_by_then`, `or_has_taken_the_files_manager_with_it` and `a_dead_writers_file_is_cached_again_once_it_has_been_read`.

## `tar` said that the file had changed (N211): fixed
`tar` compares an `fstat` just after its `open` with one after its last `read`. The first `read` had the other machine save, so the two differed, though the write had come before `tar` began.
A read-only `open` now gets the right to the pages, as that `read` would have. So it adds no call for a program that reads, and a file that nobody writes has that right with its lookup.
To save at each `stat` instead would let a file browser disturb every writer. The price is that a program which opens such a file and never reads it waits for the save, and counts as a reader.
`make_beside_a_save.py tar strict` is `fixed` again, and `caching.rs` has the same in the model.
