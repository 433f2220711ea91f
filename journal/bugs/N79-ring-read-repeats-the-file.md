# N79: a read through io_uring that reaches the end of a file repeats its bytes

**Found by** the check of recorded requests.

**How it showed.** With no fault, a read of 32 bytes at offset 0 of `0123456789` gave 32 bytes: the file three times over, and two more. 0.2.0 does the same on Linux 7.3.

**Cause.** That of [L51](L51-ring-calls-at-the-position.md). `__io_read` in `io_uring/rw.c` asks again for the rest of a short read, and `fuse_direct_IO` has not moved the offset.

**Fix.** The node notes each short answer whose caller's kernel stack shows io_uring. The ring's next request with that offset and the remaining length gets no bytes, which ends the call with the right count (`fuse/calls/ring_reads.rs`).

**Test.** `kernel/ring_read_at_the_end.py` had nine wrong reads without the fix, and has none.

**Cost** (reasoned). One look in `/proc` for every read that is short and not empty, and so for each small file that any program reads.

## Its test failed once in CI
**How it showed.** A copy with a buffer of 1,020 KiB was wrong.

**Wrong guess.** That the caller had been starved. 85 runs and 3,000 such copies on three overloaded cores were all right. On idle cores, one copy of 1,147 was wrong, and the node had read an empty stack for it.

**Cause.** That of [N121](N121-callers-that-are-awake.md): the caller had been woken between two looks. By the source, a ring that has been closed sends its thread such a notice some time later.

**Fix.** The stack is read until it has been seen whole. Three more faults were found by reading, and mended with no test:
- Notes were kept by handle, so one thread's read could be taken for the rest of another's. io_uring asks for the rest on the same thread.
- A thread whose system call was `read` was never taken for a ring's. But a linked read runs on the way out of any call. So every short read now costs a look at the stack, and none at the call.
- Up to Linux 6.12, only a read with `O_DIRECT` is repeated at its offset. Other notes could stay, and end a later read.

**Cures with no look at the caller,** from the source. None was built.

| Idea | Why not |
|---|---|
| Go by the request | It is the same for `read` and for a ring. |
| `ASYNC_DIO`, with which no rest is asked for | The parts of a long write would arrive in any order, and without their caller waiting. |
| Answer io_uring's `POLL` with "not ready", so that a worker makes the read | It does not poll a descriptor with `O_NONBLOCK` first, and tries the others 128 times. Every `poll` would wait for the node. |
| Give `EAGAIN` in place of a short answer | A worker's last try looks like its first, and passes that error to the program. |

**What is left,** by reading. A node that is not root cannot read stacks, and has the bug. A thread's second read of one descriptor is taken for the rest of the first, if it has just that offset and length and comes before it.
A worker asks for no rest of a read that is linked behind another, so such a read can then come at any later time. The new mount's direct handles were not tried.

## Two reads in one batch
An independent test of the mount showed the second of those forms: reads of 8 KiB and 4 KiB from a file of 4 KiB give 0 and 8,192 bytes (`kernel/two_ring_reads_in_a_batch.py`). 0.2.0 gives 4,096 and 8,192, so the false end is new.
The stack shows `io_submit_sqes` for a first try and not for a rest, which should tell these two apart, though not linked reads or a worker's. That was not tried.
The case has the mark of L51's, since both depend on the kernel's build.

## The fix gave false ends on another build of the kernel
**How it showed.** On `7.3.0-fc-v892`, `ring_read_at_the_end.py` failed in every run, with eight wrong reads.

**Cause.** That build asks for no rest of a short read, as a FUSE server of twenty lines showed, with and without `O_DIRECT` or a worker. So every note stayed, and a later read of that offset and length got no bytes. 0.2.0 has no notes.

**Fix.** A request whose stack shows `io_submit_sqes` is a first try, and is never taken for a rest. The stack was read at that point already, so this costs nothing.
No kernel that asks for a rest was at hand. By the source, `io_rw_should_retry` refuses a file that can be polled, as FUSE's can, so a rest always comes from a task's work or from a worker.

**Test.** That case, which is unchanged. `two_ring_reads_in_a_batch.py` now passes too, and stays a `race` until it has been run on the other build.

**Open.** A worker's first try and a linked read still look like a rest (`two_ring_reads_in_a_batch.py by_worker`). A trial of the kernel as the node starts would cure that where no rest is asked for. It was not built.

An independent test on that build chose sizes that collide. Of 180 batches each, 90 by workers were wrong, 107 linked ones, 105 with `IOSQE_IO_DRAIN`, and no plain one. 0.2.0 had none wrong there, so this is a regression.

## With one mount
On a kernel that has the fault, only a handle with `O_WRONLY` and `O_APPEND` is direct ([cached-or-direct.md](../cached-or-direct.md)). So no read and no write goes to a wrong place, and only an appender's position is left.
