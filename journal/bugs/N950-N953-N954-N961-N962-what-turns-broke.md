# N950, N953, N954, N961 and N962: what turns broke

All came with [turns](../turns-at-a-file.md), and were in no release.

## N950: a reader sits out a second turn
Found by an independent test of turns under faults, and at the same time by a test in the model of Linux.

**How it showed.** The file's manager froze while a reader waited for a save. Its `open` took 5.4 to 6.7 s in 7 of 15 tries, against P17.

**Cause.** The new manager's recall began a new turn.

**Fix.** A writer has no turn under a new manager until 6 s after its last one began. So a save that meets a failover is sliced for those seconds.

**Test.** `a_death_at_the_end_of_a_turn_keeps_no_reader_for_five_seconds`, which kills each machine in turn.

## N953: a read gets the new scene, cut to the old length
Found by the same test. A render did `fstat` and one `read` of a cold scene as a longer one was saved with `O_TRUNC`. It got neither scene in 19 of 24 tries, against 1 before.

**Cause.** The writer's recall went round a fill after 5 ms, and the fill was then served from the new version.

**Fix.** A recall waits up to 250 ms for a fill, as before. A save can take that much longer.

**Test.** `a_read_whose_pages_are_on_their_way_gets_the_whole_old_scene`.

## N954: a log that replaces an older one keeps `tail` waiting
Found by the same test. A job that was run again with `> log` kept each reader elsewhere for 1 to 2.3 s, until the log had twice the old one's size.

**Cause.** Short writes counted as a save for as long as they replaced anything.

**Fix.** They do so only in a save's first 10 s. Until then such a log cannot be told from a save in small calls (N452), so its readers still wait.

**Test.** `a_log_that_has_replaced_a_long_one_soon_keeps_no_reader_waiting`.

## N961 and N962: a lengthening keeps its token
Found by an independent test of files that several machines write and resize.

**How it showed.** With no fault, a `write` and then a lengthening `ftruncate` stalled all calls on the file for 3 to 6 s (N961). After the `fsync`, a load from the new part gave `SIGBUS` on another machine (N962).

**Cause.** Such a truncation was sent under the writer's token, so as not to stand in line behind the readers who waited for that save. The token then stayed until all kernels had the size. Another kernel could not take it, since a write there had the inode's lock and was waiting for the token. Only the time limit of K52 ended that.
My wrong guess was that it is like a `fallocate`. But that is a commit, which gives way to a recall and is announced afterwards.

**Fix.** Every truncation stands in line, as before. So a save that sets its file's size takes one more token, and readers can find the file half-written at that point.

**Tests.** `a_lengthening_amid_a_save_keeps_no_token_from_other_writers` in the model, and `lengthening_keeps_its_token.py` on real nodes.
