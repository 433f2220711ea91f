# S5: open directories took a node's memory without bound

**Found by** the first audit of the code, in its parts on security, and on writes and locks.

**How it showed.** A user opened one directory of 1,000 long names 3,000 times, and read a little through each descriptor. The node grew from 21 MiB to 1,657 MiB.
Also, 16,384 waiters for locks kept every other question from their manager's node.

**Cause.** Each handle kept a whole page of names, and all of them again in its trail of offsets, under a limit that was for each handle.
A wait for a lock was an ordinary `Ask`, and held one of that method's places for seconds at a time.

**Fix.** A name enters the trail only when it is given out. All handles share 16 MiB for pages and 72 MiB for trails, and the idlest of the user who has most give way (`client/allowance.rs`).
Waits for locks have a method of their own, `AskAndWait`, and so places of their own.

**Tests.** The two cases of S5 in `lab/bugs/cases`, in which the node now grows by about 140 MiB. `protocol/client/tests/client/greed.rs` continues a listing that keeps losing its page,
and times lookups beside 18,000 waiters; the second fails without the new method.

**Cost** (reasoned). A handle that has lost its page asks again. One that has lost its trail gives `EINVAL` for a seek back.
Each handle still costs a few hundred bytes, as in the kernel. Each unlock still wakes all the waiters of its shard. Wire format: the new method.

## Review
Both halves let others notice one user's greed.
- **Found:** his listings gave `EINVAL` to other users. Memory is now taken from the user who has most. Users are told apart by uid, so one who has thousands of subordinate uids can still spread his listings thin.
- **Found:** with 18,000 waiters on one machine, another machine's wait for another lock never got a place at the manager. That lock had been free for ten seconds when the test gave up.
  A node now has at most 1,024 waits at managers. A waiter that has had no answer for three seconds also tests its lock, so its wait ends however many nodes are greedy (`client/src/locks.rs`).

Both tests are in `greed.rs`, and fail without their fixes. The cost: beyond 1,024 waiters on a machine, a free lock may take three seconds to reach one of them.

## What those fixes left
- **Thousands of uids.** With the memory spread thin, a modest user had most, and his listing gave `EINVAL`. To go on, a listing needs only the names of its last reply, so those are now kept apart, in 48 MiB,
  and never taken from a user who has under 16 MiB of them. If that memory is still short, replies have one name each: listings become slow, and stay whole.
  The mount also counts each range of `/etc/subuid` as one user (`fuse/users.rs`), so that it is he who can no longer seek back. It reads that file when it mounts.
- **Deadlocks among thousands of waiters.** A manager finds a deadlock only if all its waits are there together, and the queue for a node's 1,024 places kept them apart. Only an owner that holds an `fcntl` lock
  in the shard can be part of one. Such owners now have 1,024 places and a method of their own, and never queue. Beyond that, a waiter of the user who has most gets `ENOLCK` (`client/locks/waits.rs`).

`and_so_is_one_who_has_thousands_of_uids` and `a_deadlock_is_reported_on_a_machine_with_thousands_of_waiters` showed these, and now pass. Beside them are a listing that begins after the memory has gone, and a crowd of waiters that all hold locks.

The cost (reasoned): each reply's names are copied once more, and listings may take 24 MiB more in all. Sixteen machines that each had 1,024 such waiters at one manager's node would still fill its places.
Wire format: the method `AskAsHolder`.

## Review of those
The sharing of memory and of the holders' places was read, and no new attack was run. `ENOLCK` goes to the user who has most waits, and among equals to the highest uid.
The 140 MiB are not new: with the programs of 93debf7, `security/open_directories.py` already takes a node from 29 MiB to 141 MiB.
