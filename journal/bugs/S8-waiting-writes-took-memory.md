# S8: waiting writes took a node's memory without bound

**Found by** whoever ran the original reproductions again, and tried shapes near them. The records give no other role.

**How it showed.** A user's 1,500 threads each wrote the same MiB of his memory to a file of their own. On a healthy cluster the node grew from 42 MB to 940 MB. With the cluster out of reach, 1,300 threads took it to 1,417 MiB.

**Cause.** The bound of 128 MiB is on the write buffer. A write that waits for room in it, or for its manager, keeps the bytes that came with its request, and the kernel allows one request for each thread.
By reading, a `copy_file_range` kept 8 MiB in the same way.

**Fix.** Each user has a share of 512 MiB for such bytes (`fuse/calls/waiting_bytes.rs`). Beyond it, a write of over 16 KiB gives `ENOMEM`, and has done nothing. Beyond a quarter of it, a copy is made short, as it always may be.

Waiting would be better than an error, but the bytes are in the node's memory before it knows whose they are, and it cannot ask for them again. A short write would pass for a whole one in many programs.

**Tests.** `security/waiting_writes.py`, in which the node now reaches about 700 MiB, and another user's write still waits. The unit test `a_share_comes_back_and_is_nobody_elses`.

**Cost** (reasoned). A user who has over 500 writes of 1 MiB waiting on one machine gets errors. No format changes.

## Review
A request holds at most 1 MiB, and a thread has one at a time. With the rest of the cluster paused for 2 s, 64 threads that wrote 16 MiB each had no error, nor had 256 that wrote 2 MiB. Of 800, 264 got `ENOMEM`; with no pause, none did.
By reading, AIO sends one request at a time, and the uids of one range in `/etc/subuid` have one share between them, so a user has two shares. Ranges that come from a directory service are not known to the node, and give a share for each uid.
`security/writes_beyond_a_share.py` showed that refusal.

## A write beyond the share now waits
**How it showed.** The refusal above. It kept the rule that a user who goes beyond a bound gets an error and nobody else notices, but a local disk makes such a write wait.

**Cause.** The node took the request's bytes for the only copy. But a caller that waits in `write` still has them in his memory.

**Fix** (`fuse/calls/fetched_writes.rs`). Beyond the share, the node keeps only a checksum of the bytes. The write waits for its turn, in order of arrival, and its bytes are then read from the caller.
That covers `write`, `pwrite`, `writev`, `pwritev` and `pwritev2` of any length. The part of the call is worked out from the file's position. If the checksum differs, the write gives `ENOMEM` as before, and has done nothing.

**Test.** `security/writes_beyond_a_share.py`, which fails without the fix. All 800 writes are now whole and read back right, and the node has about 630 MiB while they wait.
In `security/waiting_writes.py`, 1,300 threads take it to about 730 MiB, and neither user gets an error.

**Cost** (reasoned). A write beyond the share takes two checksums, one more copy and a short-lived thread. Other writes take nothing more.
The share stays full for longer, since no write leaves it by failing, so the calls that cannot wait are refused for longer. No format changes.

## Review of the waiting
A reviewer made the share 8 MiB and paused the rest of the cluster, once for 4 s and once beyond the lease. The waiting writes were from a mapping of another file and of the same one, with `O_APPEND`, `RWF_APPEND`, `O_SYNC` and `O_DIRECT`,
and amid a signal, a `close`, a `rename` and an `fsync`. Each wrote the right bytes, as read on another node. A buffer that was changed or made unreadable gave `ENOMEM`, a killed program ended at once, and neither wrote anything.

**A record had too low a count: fixed.** Before Linux 6.13 the kernel splits an append of many parts, and the node appends all of it for the first request ([W9](W9-long-vectors-and-ring-renames.md)). The second then had to wait for a share, and could not be fetched
if the descriptor was not at the end. So `writev` returned 114,500 when 500,000 bytes had been appended. Such a request now needs no share. The test is `writes_beyond_a_share.py old_kernel`, in which 12 calls were short without the fix.
Both runs were of a build that asked for 256 pages, since the test shows nothing on a machine whose own limit has been raised.

**A killed node never ended: fixed.** A write's bytes lay in a mapping whose pages a lapse dropped while it waited. The thread that fetched them then waited for a page of the node's own mount, which no signal ends.
When the node was killed, that thread kept its descriptors open, and so the mount alive. It now has no descriptors, so the mount is aborted and the wait ends. The test is `security/killed_while_fetching.py`, which fails without the fix.
It costs a second short-lived thread for each fetch.
A tester of that fix then showed the same hang with the reading of a `writev`'s record. So every reading of a caller's memory now has such a thread (`caller_memory.rs`). The test is `security/killed_while_reading_a_record.py`, which failed in three runs of three without it.

## Review of those two fixes
A tester filled the share on real nodes that could not raise the limit on pages, and paused the rest of the cluster for 2 to 10 s. 810 records of 300 to 1,024 parts were appended meanwhile and afterwards:
through a shared descriptor, with `RWF_APPEND`, with `O_SYNC`, and from three machines. Each had its full count, and was in its file once and whole.
While a fetch waited for a page of its own mount, the node missed none of 40 `SIGHUP`s, kept its data directory locked, and ended after `SIGTERM` and after `SIGKILL`. When the cluster came back instead, the write was right.

Two hangs were found at `561b9b56`. Both take a mapping with `MADV_RANDOM`, since the wait for a page that is read ahead can be killed.
- **The reading of a `writev`'s record kept a killed node from ending,** in three runs of three. That takes a kernel that splits the call.
- **A node that replaced itself during such a fetch hung,** in two runs of two, after `accept-loss` had founded the council anew. `exec` waits for all other threads before it closes the mount's descriptor. `SIGKILL` ended that node.

After every reading had been given its own thread, another tester appended 717 records by `writev`, in up to 1,001 parts, from two nodes through three pauses. Each was there and whole, and the node that was then stopped ended cleanly.

## What is left
- **A node that replaces itself** (`security/restart_while_fetching.py`, from the same tester). `exec` waits for the other threads before it closes the mount's device, so it waits for ever for such a reading. To end the connection first was not tried.
- **`sendfile`, `splice`, AIO and io_uring** (`writes_beyond_a_share.py sendfile`). Their bytes are in a pipe, or at an address that no waiting call shows. To have the guard repeat a `sendfile`, or to put the bytes on the disk, was not tried.
- **32-bit programs, programs that the node may not look at, and the later parts of an append whose descriptor is not at the end.** Not tried.
- **The bound is for each user, and not for the node.** Several users can each make the node 512 MiB larger.

## A disk that is only slow
On the new mount, writes beyond the share go to `/var/tmp`, and were refused once 384 MiB of them were waiting for it. So every form of the test raced the disk, and `paused` once gave 81 `ENOMEM` on a busy host.
The keeper paused for 5 ms after each write, which suits a disk of 200 MB/s, and the node did not pause at all.

| Option | Verdict |
|---|---|
| A longer pause | Not built. Some disk is slower still. |
| `FUSE_NOTIFY_RESEND` | Not built. It puts back all unanswered requests, also those that are half done, and needs Linux 6.9. |
| **Leave requests in the kernel while over 192 MiB wait for the disk** (`spill/backlog.rs`) | Chosen. The bytes then stay in their programs. |

The cost is that other users' requests wait behind those writes, for as long as the disk takes. So a disk that has finished nothing for 10 s is given up, and writes are refused as before.

**That alone left 17 to 416 refusals.** We first blamed the look at a write's author, which comes before its share; to move that changed nothing.
The cause is the bar. `fanotify_mark` checks the rights on the mount's root, and that request stands behind all the writes. So a lapse must take the whole queue at once, whatever the disk does.
Only memory can then keep those writes from failing. A user may now be 1 GiB ahead of a disk that has not refused his bytes, and the 384 MiB are for those that it has refused. Beyond that, S8 stays open.

**Test.** `slow_disk` freezes `/var/tmp` for four seconds. Without the fix, 307 of 800 writes failed at the node, and 416 in the `paused` form. Only that form is among the cases, since each takes 25 s.
