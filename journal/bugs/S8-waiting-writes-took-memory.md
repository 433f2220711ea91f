# S8: waiting writes took a node's memory without bound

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

## What is left
- **`sendfile`, `splice`, AIO and io_uring** (`writes_beyond_a_share.py sendfile`). Their bytes are in a pipe, or at an address that no waiting call shows. To have the guard repeat a `sendfile`, or to put the bytes on the disk, was not tried.
- **32-bit programs, programs that the node may not look at, and the later parts of an append whose descriptor is not at the end.** Not tried.
- **The bound is for each user, and not for the node.** Several users can each make the node 512 MiB larger.
