# W18: appends through io_uring are refused amid another machine's

**Found by** the fourth outside check of the promises.

**How it showed.** In [the fourth check of the promises](../promise-checks.md), about one in twenty appends through io_uring with `RWF_APPEND` gave `EAGAIN`, on healthy nodes that shared a log. Two machines that append without pause
had 137 of 400 refused, at 555469e and at 93debf7. D45 says that calls wait and do not fail. No refused append landed, and appends with `O_APPEND` were never refused.

**Cause.** It is the price of [L8](L8-append-flags.md). The kernel does not pass the flag on, and the ring's entry may have been used again, so the node cannot be sure that the write is an append.
It commits the write only where both readings agree, and refuses it if the file has grown.

**Fix.** The node now believes the ring if the ring leaves no reasonable doubt: it has no plain write that could cover the place, and has an append to this file whose buffer holds exactly the request's bytes (`fuse/calls/submissions.rs`).
A buffer must stay as it is until its write has ended, so it is better evidence than the entry alone. Such a write is then buffered and placed like any other append. All other writes are treated as before.

**Tests.** `outside/ring_appends_are_refused.py` had 156 of 400 appends refused without the fix, and none with it. `writes/overtaken_ring_append.py` needs no race. It also checks that a plain write is not moved
because the ring has an older append of its length. The `EINTR` that the same check found after a pause is fixed, and is in L8's entry.

**Cost** (reasoned). The node reads the buffers of the ring's appends of that length, until one matches. In return such an append no longer waits for a save. If it uses its descriptor's position, that can now be wrong in a race,
as after `pwritev2` ([W3](W3-the-guards-work-outlasts-the-lease.md)). No format changes.

## A plain write failed after a truncation
**How it showed.** On a node that may not look at its programs, the first write to a log without `O_APPEND` gave `EINTR` after another machine had emptied it. So did a write at the old end after the program's own truncation.

**Cause.** A size that has been replaced counts as a possible place of an append until somebody is seen to hold the inode's lock. The guard took that lock after growth, but not after a truncation.

**Fix.** It now does so after both, once the kernel has the new size. The answer to a truncation on this machine counts too, since its caller holds the lock.

**Tests.** `outside/unseen_write_after_a_truncation.py` and `outside/unseen_resizes.py`.

**Cost** (reasoned). A truncation waits for one more call by the guard of each machine that has the file open for writing without `O_APPEND`, for 250 ms at most. No format changes.

## What is left
**An append that the ring does not show is still refused** (`writes/overtaken_ring_append.py entry_reused`). That is forced, by Linux's source:
1. Two kernels can both place an append at the same end before either node hears of it, since `fuse_direct_write_iter` sends no request before `generic_write_checks`. So one of the two must go elsewhere, or fail.
2. That request equals, in every bit, a plain write that was aimed at the end of the file ([L8](L8-append-flags.md)). Such a write must not go elsewhere, so waiting does not help, and the error is the safe side.
3. The kernel cannot be made to place it again. A write is waited for by its worker: always without `O_DIRECT` (`fuse_direct_write_iter`), and with it if it extends its file (`io->blocking` in `fuse_direct_IO`). `io_rw_should_reissue` repeats nothing that ends in a worker,
   and `io_wq_submit_work` takes `EAGAIN` for final. Both make an exception only for polled rings, which a FUSE file cannot use. Nor can the guard trace a worker, as it does a thread whose call it repeats.

Two cures that need no flags were thought through, and not built.
- One machine at a time could hold a right to the file's size. But the only thing that precedes `generic_write_checks` is the inode's lock, so every other machine's guard would have to hold that lock all the time.
  Linux does not say when somebody waits for it, so no node would know when to ask for the right. The waiters could not be killed, and would include `fsync`, `chmod` and `lseek`.
- The other machines' kernels could keep an inflated size, so that an append shows itself by its offset. But every `fstat` and `lseek` must give the kernel the true size, so the race remains, and `ulimit -f` would refuse appends.

Records of over 512 KiB are not compared, since the kernel may split them, and they are not promised to stay whole.

**The ring can mislead.** A plain write at the very end of a file is appended if its entry has been used again while it is under way, no other entry covers its place, and the ring has an append of the same bytes to the same file.
If another machine lengthens the file just then, the write lands after that machine's bytes, and its own place may stay a hole (`writes/ring_write_beside_its_twin.py same_file`).
No program is known to write so, whereas every program that shared a log in this way had a third of its appends refused.
A cure was tried, and failed. The ring was believed only if its counters showed one request under way. The misplaced write was then refused, but so were 144 of 400 ordinary appends that two machines submitted four at a time.
The counters do not say which entries are under way, so they allow no finer rule.

**A plain `write` gives `EINTR` if two nodes that cannot see their programs race for the end of one file.** That is forced by points 1 and 2 above: the request equals that of `RWF_APPEND`, and its place has been taken.
To write it anyway loses appends ([L27](L27-unseen-appends-overwrite.md)). The guard may not trace the program, and `fuse_dev_do_write` in `fs/fuse/dev.c` accepts none of the errors by which the kernel repeats a call.
Answering that no byte was written was tried, and failed. It cured `echo`, `awk` and `tee`, but `dd` and `cp` then reported a full disk, and a program that looks only for -1 would lose its write in silence.

## Review
The fix had brought a wrong answer that was wider than its entry said. An append counted unless its descriptor was seen to be of another file, so one through a registered file, or a descriptor that had since been closed, counted for every file.
A program that writes one buffer to a table and to a log could thus have the table's write misplaced. Now the descriptor must be seen to be of this file (`writes/ring_write_beside_its_twin.py`, which fails without that).
So appends through registered files are refused amid another machine's, as they were before the fix.

Records that are all alike, such as zeroes, do no harm by themselves. The same process must append to a file, and write at that file's end by offset, with both under way at once and the write's entry used again.
That remains, and is a wrong answer where there was an error. The fix was kept, since such a program cannot know where its own two writes land in relation to each other, even on a local disk.

A later review read the functions of Linux that "What is left" cites, in copies of its source. They do as is said. Its attacks on the cure for truncations found nothing, and are listed under [L8](L8-append-flags.md).

## A second refusal
**Found by** an independent study of tests that fail now and then, at `40c8c4e3`. `writes/contested_end.py` failed in 2 of 24 runs on a crowded host, always on the call straight after the first refusal.

**Cause.** In a contest no call is to begin without the token. A recall sees to that by a pause, which keeps the inode's lock until the token is back. But a recall that finds a request in hand goes on at once, and leaves its pause to an errand.
A refusal is in hand for as long as its kernel takes to get the true size. The program's next call could then beat that errand to the lock, and go by an old size again.

**Fix.** In a contest a write is answered only with the token here and the true size in the kernel, since its request has the lock that the errand may not get in time (`keep_turn` in `vfs/writes/contests.rs`).
And a recall lets a write that has the token finish, for up to 250 ms, or it would take the token each time that the size is being set. The pause now regains the token whether or not the node had it when the recall began.

The first version still failed the script in 1 of 50 runs, and a second in 1 of 150, at loads of 400 to 2,600. Two holes were found by reading. The token could go and come back while a size was being set. And the contest's second began with the refusal's work, so a slow refusal used it up. It now begins with the answer.
With four cores shared by 15 clusters it then still failed 7 of 108 runs. The nodes' logs showed recalls that went on as the second call arrived. A recall made an exception while any size was being announced, which it needs only for holes. And its 250 ms counted from its own start, and not from that call's arrival.
No test forces those last two orders. A node that takes over 250 ms to place one write can still be refused again, which the script excuses as a stall.

**Cost.** In a contest, and so for a second after a collision, a write can return one handover later.

**Test.** `the_call_after_a_refusal_is_not_refused` in `lab/kernel` and the test after it force that order, with a quick refusal and a slow one. The first got two refusals before. Three machines with random preemption did not show it in 40 seeds.
Two earlier forms of the forced test passed without the fix too: the size is raised by the other machine's notice, before the refusal, and a late recall finds the token regained.
