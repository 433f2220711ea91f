# L8: `RWF_APPEND` overwrote another machine's save, and `RWF_NOAPPEND` appended

**Found by** the first audit of the code, in its parts on writes and locks, and on the mount and the kernel. The guides had said only that such an append was not atomic.

**How it showed.** Two machines took turns to append with `pwritev2(RWF_APPEND)` and `fsync`, and half of the lines were lost. A write with `RWF_NOAPPEND` went to the end of the file.

**Cause.** `fuse_write_flags` passes on the descriptor's flags and the call's request to sync, and nothing else. So the first arrived as a plain write at the kernel's size of the file,
and the second as an append. A write-only handle was never told that its file had grown, so that size could be old for any length of time.

**Fix.**
1. The node reads each writer's system call from `/proc` (`fuse/system_call.rs`), and places the write by its flags. That includes the small writes that are answered early, since any of them could be an append.
2. Write-only handles are told of growth, as all others are. That also puts an appender's position right, short of a race (part of W2).
3. AIO's flags are read from the control blocks in its caller's memory (`fuse/calls/submissions.rs`), and count if all the writes of the call agree.
4. io_uring keeps its flags where the node cannot see them. Without `O_APPEND`, its writes at or past the end are saved at once, because in the buffer they could be overtaken.
   One that is at the kernel's end, or at an end that the kernel may have had when it placed the write (`fuse/copies/former_ends.rs`), is committed only if its range is still a hole (`Write::Expect`), and otherwise gets `EAGAIN`.
   Looking before the commit was not enough: of 575 racing appends that were confirmed, 66 were lost. With `O_APPEND`, one that surely lies before the end gets `EOPNOTSUPP`.

**Tests.** The scenarios about flags and positions in `lab/posix/scenarios/appends.py`, and the scripts under L8 in `lab/bugs/cases`.

**Cost** (reasoned). Each write reads one file of `/proc`. Each save recalls the file's size from the machines that have it open only for writing, and waits for the lease of one that has died.
A write through io_uring that extends a file waits for a save. A write through AIO starts a thread.
When a file grows, each other machine that has it open for writing without `O_APPEND` takes its inode's lock once, which the save waits for. No format changes.

**Flags that stayed hidden.** Through io_uring, or in an `io_submit` of mixed flags, `RWF_APPEND` still left a hole after another machine's truncation, and `RWF_NOAPPEND` still appended at a former end of the file.
1. Of an `io_submit`, only the blocks count that could be the request's source: those of this file that append, or that cover its offset. Those of 32-bit programs are read too.
2. The entries of a process's rings are read in the same way (`fuse/ring_entries.rs`). A program may reuse an entry at once, so what is found there never moves a write. It only chooses the condition of its commit.
3. That condition now includes the file's size (`Write::ExpectSize`). If both readings of a request are possible, the file must end exactly at its offset, where they agree. If no entry is found, it must be at least that long.
   Otherwise the write gets `EAGAIN`, and the kernel is given the true size, so that a second try works. A write that is seen to be plain may leave a hole, as on a local disk.

The tests are `a_write_goes_where_its_flags_say_or_nowhere_after_a_resize` and `an_append_leaves_no_hole_though_its_entry_has_left_the_ring` in `appends.py`, and `writes/async_flags_after_resize.py ring_write`.
It costs a thread and a look at the caller's mappings and rings for each write through io_uring at the end of a file. The format of the wire has the new `Write::ExpectSize`.

**A hole that was made while the node was away.** With its entry overwritten, `RWF_APPEND` landed at the old end if another machine had lengthened the file by a hole. Now a descriptor's first write at the end under a new lease,
unless it is seen to be plain, is committed only if the file ends just there. `nor_does_it_land_in_one_that_was_made_while_its_node_was_away` fails without that. A plain write whose entry has gone gets `EAGAIN` once in that case.

## Review
The first cure remembered a replaced size for two seconds, and until the next `open`. It had been added after `nor_on_a_save_that_its_paused_node_has_missed` lost a save once, on a busy host.
- **A save was still lost.** The kernel places an append under the inode's lock, and only then fetches its bytes and sends it. A notice of growth takes no lock. `userfaultfd` holds a write in that gap for as long as one likes,
  and the append then overwrote the other machine's save (`nor_on_a_save_that_overtakes_it_by_any_time`). The timer is gone: a replaced size now counts until somebody is seen to hold the lock.
  The one failure on the busy host was not seen again. It has the same outcome, and a request that waits for a core is in the same gap.
- **Plain AIO writes got `EAGAIN`** with no race at all, if they overwrote what another machine had appended (`a_plain_asynchronous_write_is_not_taken_for_an_append`). AIO's flags are now read, and io_uring is spared that by the guard's taking of the lock.
- Reading those flags also cures both open shapes for AIO (`the_flags_of_one_submission_need_not_agree`). All three tests fail on the first cure.
- **A core dump waited for a save after each page**, since its writes come from no call that the node knows. On a very busy host, 17 MB took 50 s, against 3 s at `d214d2e`. A node that is root now knows a dump by its stack (`writes/core_dump.py`).
- With a dead machine among a log's write-only appenders, one append waited 1.9 s, and the next nineteen did not.
- Reasoned, and not run: if the ledger has crowded an open file out, the node does not know the kernel's size, and an append through io_uring is then saved at once but without the check for a hole.

## Second review
Two machines wrote 400 alternate records each past the end of one file: by `pwrite`, by AIO in submissions of 50, and by AIO with `RWF_DSYNC` on every other write. No call failed, every byte was right, and each run took under 3 s.

## Third review
- **Appends through AIO and io_uring got `EINTR` after a pause,** if their file was also open for reading. The cure of [W2](W2-old-pages-and-sizes-on-a-healthy-node.md) fails an append from an inflated size and has the guard repeat its call,
  which does nothing for an asynchronous one. Those that leave the position alone are carried out again, as before that cure. The others get `EAGAIN`, since the kernel would set a position near 2^63.
  `writes/async_appends_in_a_pause.py` fails without this. The appends of a 32-bit or traced program still get `EINTR` then (read, not run).
- The open case was read again, and no cure was found. A stale or forged entry only chooses the condition of a commit, so it cannot move a write.
- The two scenarios of `appends.py` for hidden flags were seen to fail at `93debf7`. Node.js, with libuv's io_uring turned on, appended to one log from two machines, and saved, read and renamed files, with no error and no lost line.

## An append overwrote its own machine's
**How it showed.** Each of two machines appended to one log by turns with `O_APPEND`, and with `RWF_APPEND` through a ring whose entries did not stay. Every seventh record or so was missing, with no fault and no error.

**Cause.** A write that needs a hole shared its commit with the appends that were buffered before it. But `Write::Expect` judges the file as it was before the commit. An append that another machine had displaced landed in the hole, and was overwritten.

**Fix.** Such a write now begins a commit of its own (`client/writer/commit.rs`).

**Test.** `a_write_that_needs_a_hole_finds_none_where_its_own_nodes_append_has_landed`. **Cost** (reasoned). One more commit for such a write, if its file has buffered writes. No format changes.

## An append overwrote a save beside a `stat`
**How it showed.** With that cured, the same programs still lost about one record in forty if a thread kept asking for the log's size.

**Cause.** The answer to a `stat` can change the size too, and the kernel may throw it away. The node took a size that such an answer had raised for replaced at once, and one that it had lowered at the next write.
An append at the kernel's true end then passed for a write in place.

**Fix.** Every size that an answer replaces now counts as a former end. It does so until a notice, a renewal or a truncation has made the kernel's size certain.

**Tests.** `writes/mixed_appends.py` lost 18 of 1,310 records without this. `a_size_that_an_answer_has_replaced_counts_until_the_kernel_is_known_to_have_taken_that` covers the rule.

**Cost** (reasoned). A renewal that finds an open file resized asks twice. A plain write with hidden flags is refused once if it is aimed at a former end that still counts. No format changes.

**Review.** At first a former end was kept only while the file was open for writing without `O_APPEND`. A program that opened such a descriptor for each append still lost about one record in fifty, since the answer had come before its `open`.
The rule now holds for every open file. The shape `opened_each_time` of `writes/mixed_appends.py` failed four times of four without that. Asking twice only for files with such a writer was tried too,
but then a node that cannot see its programs gave `EINTR` at the old end of a file that had been shortened.

Three machines then mixed `O_APPEND`, `pwritev2`, AIO and rings, beside `stat`, `utime`, readers, mappings and `fallocate`, and lost no record. Before both cures they lost one in ten.
No false error came from `pwrite`, ring writes or `ftruncate` at an old end, from stripes that three machines wrote, or from `>`, `>>`, `cp`, `dd`, `truncate`, SQLite or fio with io_uring.
On nodes with `--risk-wrong-answers` the same programs, other than the appenders, had one `EINTR`, in a race for the end of a file ([W18](W18-ring-appends-are-refused.md)). Appends were not raced with truncations.
The functions of Linux that are cited below were read in copies of its source, and do as is said.

## What is left
Both forms need an entry of the ring that has been used again while its write is under way. `generic_write_checks_count` in `fs/read_write.c` puts the size in the place of an append's offset, and `fuse_write_flags` in `fs/fuse/file.c`
sends the descriptor's flags alone. So the two readings give requests that are equal in every bit, and no wait tells them apart. Only a program loaded into the kernel could, by private structures that change between versions.
[W18](W18-ring-appends-are-refused.md) says why the kernel's size cannot be made right beforehand.
- **`RWF_NOAPPEND` appends** if its offset is no less than the smallest size that the kernel may have had (`writes/noappend_entry_reused.py`). Where the offset is such a size, that is forced:
  to refuse it would fail ordinary `O_APPEND` writers of a shared log whenever their ring is busy. Refusing all other offsets was tried, and failed. Of 3,958 ordinary appends with `O_APPEND` through busy rings on two machines, 354 got `EOPNOTSUPP`,
  most likely because the node cannot know which answers to `stat` the kernel has kept. That was before the cure above, and has not been tried again with it.
- **`RWF_APPEND` lands in a hole at the old end** if another machine makes that hole at the same moment. It overwrites nothing. To refuse it would fail machines that fill separate parts of one file through busy rings.

A node that cannot see its callers knows neither flag, and loses nothing by that ([L27](L27-unseen-appends-overwrite.md)).

The refusal has since been [built and measured](../limits-of-writes.md#refusing-overtaken-appends-was-built-and-is-worse-l8-w3), and the first form is open.

## Review of the former ends of files that are opened later
The fix stays. Three machines appended 2,745 records by `O_APPEND`, `pwritev2`, AIO and rings whose entries did not stay, each through a descriptor of its own. In between, the log was closed, or was open only for reading or with `O_PATH`.
Other programs kept calling `stat` or `utime`, opening it or listing its directory. No record was lost or doubled, and the only error was a ring's `EAGAIN`. With the fix taken out, `opened_each_time` lost 10 of 752 records, and the unit test failed.
