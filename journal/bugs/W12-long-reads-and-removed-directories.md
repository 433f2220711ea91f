# W12: four differences from a local disk

**Found by** somebody whom the records do not name. The guides had admitted these differences, and the first audit of the code counted them as bugs.

## One long `read` saw two versions: fixed, up to 8,192 pieces
**How it showed.** One `pread` of 2 MiB showed a later write at its end without an earlier one at its start.

**Cause.** The kernel splits a read into requests of 1 MiB, and each was given the version of its own moment. No request says that it is part of a longer call.

**Fix.** For a request of full size, the node reads the length of the caller's system call in `/proc`. It plans the whole range at once, and serves the later requests from that plan, since stored bytes never change
(`client/reader/long_reads.rs`). A call can end early, at a bad address, and the next must not get its plan. So a request counts as part of the same call only while the thread's count of finished reads is the same (`fuse/calls/long_reads.rs`).
Plans are bounded: 8,192 extents each, and 144 MiB in all. A part that its plan cannot serve is read afresh, and may show a later version.

AIO and io_uring show neither a length nor a count, and are still split. So is a `readv` whose first request is not of full size, which takes hundreds of small parts and Linux before 6.13. ext4 keeps none of these whole either.

**Tests.** `known/long_read.py`, with `pread` and with `preadv`. `long_reads.rs` in the client's tests, and `a_long_read_that_ends_at_a_bad_address_leaves_the_next_nothing_stale` in `corners.py`.

**Cost** (reasoned). One read of a file in `/proc` for each request of 1 MiB, which is some tens of microseconds, and 200 µs more if the caller is slow to go to sleep.

## A removed working directory gave `ESTALE`: fixed
**How it showed.** A second after another machine had removed it, `stat(".")` gave `ESTALE`, where a local disk gives an empty directory.

**Cause.** A manager deletes an inode that no node has open, and the kernel does not say that a program works in a directory.

**Fix.** The node knows every directory that its kernel has, and the kernel forgets a removed one as soon as no program is inside. So the node now claims those too, when the manager asks (`fuse/tree/removed.rs`).
That also keeps the removed parents of an open directory. A directory that is held only by an `O_PATH` descriptor is kept while its node is still on the shard's roll, which is for at least a minute after its last use.

**Tests.** `known/removed_directory.py`, and two scenarios in `corners.py`. The differential test no longer excuses `ESTALE` from a removed directory, and now makes calls there that could change something.

**Cost** (reasoned). The manager asks about each such directory once a second, as it does for a removed file that is open.

## A lock on a directory holds only on its own machine: forced
`flock(2)` in `fs/locks.c` calls `f_op->flock` if the file has one, and otherwise `locks_lock_file_wait`, which keeps the lock in this kernel. `vfs_lock_file` does the same with `f_op->lock` for `fcntl`.
`fuse_init_dir` in `fs/fuse/dir.c` gives every directory `fuse_dir_operations`, which has `llseek`, `read`, `iterate_shared`, `open`, `release`, `fsync` and the two `ioctl`s, and nothing else. No flag of `INIT` or `OPENDIR` changes that.
So the node gets no request, and can neither wait nor refuse. These ways round were considered, and none was built:

| Way | Why not |
|---|---|
| Refuse `OPENDIR` | A descriptor that will be locked is opened like any other. A rule by `O_DIRECTORY` would miss some lockers, and break the programs that open a directory to `fsync` it |
| Watch `/proc/locks` | It shows a lock only after `flock` has returned to both holders |
| Have the guard hold an exclusive `flock` on each open directory, and step aside once the cluster's lock is won | A waiter shows in `/proc/locks`, but `LOCK_NB` leaves no trace, and would always fail. That breaks programs that work today on one machine, and does nothing for `fcntl` |
| Trace every program that has a directory open | Each system call of every shell and file manager would stop twice, and none could be debugged |
| A security module, by `security_file_lock` | It needs a program in the kernel, and a kernel that was booted to allow one |

`known/directory_lock.py` shows it.

## On a full cluster, a read of the machine's own unsaved appends gives `ENOSPC`: open
An append has no place in its file until the manager has committed it, since another machine's may come first. There are three possible answers, and this is the one that is not wrong and does not hang.
To show the bytes at the present end would show a tailing reader a line at an offset that later holds another. To wait would hang a program that appends and then reads, for only its own `close` drops those bytes.
What lies before them can be read. It takes appends that were accepted in the second before the cluster was known to be full, since `write` itself fails from then on.
`a_machine_can_read_its_own_unsaved_appends_on_a_full_cluster` shows it.

## Review
**Found: the cure for long reads made them end early, with no fault.** A part with no plan ended the call if the file had changed, and plans were given up far too readily: at any unsaved append on the same machine,
and at any save between two windows of the extent map. Of 208 reads of a log's first 16 MiB beside a local appender, 179 were short. So were 170 of 170 in a file with 1,000 patches that another machine was saving to.
No local disk does that, and many programs take it for the end of the file.

A long read is now planned like any other, by a scan if the file keeps changing, and appends that come after it began are left out. It never ends early.
Where no plan can be had, it goes on with the present version, as ext4 would: a reader that has locked its range then still gets every byte right. That remainder is in the known issues.
Failing the later part is no way out, since `fuse_direct_io` then returns the count of the earlier parts and drops the error, which is the same short read.
`known/short_long_read.py` had short reads in 9 of its 12 shapes, and now has none.

The cost (reasoned): the extent map's windows are looked at twice, the second time from the cache. A scan that falls behind holds the file's writers back, as it does for shorter reads.
The removed directory and the two open cases were not attacked.
With the programs of 93debf7, `known/long_read.py` shows two versions in 380 of 500 reads, and no read is short.

## Two readers of a table that is being rewritten
A change to the timing of `open` made `reads_and_saves_both_end_while_a_table_is_rewritten_in_thousands_of_places` fail. The first reader's turn ended with its scan, and the saves that had waited then undid all that the second had read.
The second now gets the rest of that turn (`manager/src/scan_turns.rs`), so saves wait no longer than one turn, as before. The test stays near its limit: before this change, seeds 1 to 8 took 3.2 to 6.9 s, where it allows 5.

A reviewer found what spreads those times. In the three slow seeds that he traced, the shard got a new manager a second into the scan, and that one waits its own second before it gives a turn. Four seeds of the eight take 2.5 s.
To give the turn at once could hold a save back for two turns in a row, so that was left. The simulator is deterministic, so the test cannot fail by chance.

## A version that goes during the read
**How it showed.** With no fault, 69 of 71 reads of 48 MiB showed two versions, while another real node kept saving the file's first and last mebibyte in turn.

**Cause.** A plan only points to stored bytes, and a segment is deleted as soon as nothing else does.

**Fix.** A read of up to 64 MiB fetches all of its bytes before it answers the first request, and if some have gone it plans again and fetches what differs, up to eight times. Such reads hold at most 128 MiB on a node, and one that finds no room goes on as before.

A first attempt fetched everything anew at each try, and that writer overtook all of them. Now none of 144 such reads shows two versions.

**Tests.** `a_read_whose_version_has_gone_shows_no_other`, which was expected to fail, and `a_read_shows_one_version_beside_a_writer_that_never_pauses`.

**Cost.** One more copy of the bytes of each such read, and the kernel's own copy no longer overlaps their fetch. On a busy host, three reads of 48 MiB took 0.34 s where they took 0.25 s. No format changes.

### Review of the fetch
- **A read gave up its room whenever it planned again, but kept its bytes.** Another read could take the room, and the first then showed two versions. Reads that waited there for a manager also held memory beyond the bound (reasoned).
  It now keeps the room. `and_keeps_its_memory_while_it_plans_again` fails without that.
- **The test with the busy writer passed without the fix.** Its reader was too fast for anything to be deleted. It now has a link of 1 Gbit/s, and fails without the fix.
- **On a link of 100 Mbit/s that writer overtakes all eight tries.** The read ends, but shows two versions, as it did before the fix. `and_shows_one_version_if_the_writer_overtakes_every_try` is expected to fail. A cure would hold the writer back, and was not tried.
- A call that ends early, by a kill or at a bad address, keeps its room until its handle is closed or has another long read. The room is not shared out among users, so two such calls leave every other long read of the machine as it was before the fix.

On real nodes, 96 readers of 64 MiB were killed midway, eight at a time, and some were stopped first. The node stayed under 210 MB, and no wrong byte was read. A read after one that a bad address had ended showed another node's new save.

## What is left
| Form | Why it stays |
|---|---|
| A lock on a directory | Forced, as shown above |
| A long read through AIO or io_uring | No request shows its length, or that it belongs to an earlier one. Nothing was tried |
| A long read of over 8,192 pieces | Tried, and not kept. With a bound 128 times as high, `one_of_more_pieces_than_a_plan_holds_shows_one_version` passes. But a plan is charged to its user only once it is made, so each reader could take over 100 MB first, and each `readv`, whose length is unknown, would plan all the rest of the file. A higher bound for reads of known length was not tried |
| A long read whose version has been cleaned away, and that was not fetched beforehand | No machine has the memory for every read. A later part cannot fail without making the read short. To have the guard repeat the whole call was not tried |
| `ENOSPC` from a read of unsaved appends | Tried, and not kept. If every append is saved before it returns, the `write` fails in place of the read. But 1,000 lines then took 2.5 s in the simulator where they took 3 ms, and at least four tests failed, since a machine that is cut off takes no append. It is an error and no wrong byte, and the same appends fail their `fsync`. A second attempt showed the appends at the present end when they could not be saved. The open test then passed, but another machine's append was saved first once there was room, so the read had given bytes that the file never has at that offset. `but_no_read_on_a_full_cluster_shows_an_append_at_a_place_that_it_does_not_get` fails with that attempt, which was not kept. Reserving room on the disks was not tried |
