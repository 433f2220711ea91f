# L8: `RWF_APPEND` overwrote another machine's save, and `RWF_NOAPPEND` appended

**How it showed.** Two machines took turns to append with `pwritev2(RWF_APPEND)` and `fsync`, and half of the lines were lost. A write with `RWF_NOAPPEND` went to the end of the file.

**Cause.** `fuse_write_flags` passes on the descriptor's flags and the call's request to sync, and nothing else. So the first arrived as a plain write at the kernel's size of the file,
and the second as an append. A write-only handle was never told that its file had grown, so that size could be old for any length of time.

**Fix.**
1. The node reads each writer's system call from `/proc` (`fuse/system_call.rs`), and places the write by its flags. That includes the small writes that are answered early, since any of them could be an append.
2. Write-only handles are told of growth, as all others are. That also puts an appender's position right, short of a race (part of W2).
3. AIO and io_uring keep their flags where `/proc` does not show them. Without `O_APPEND`, their writes at or past the end are saved at once, because in the buffer they could be overtaken.
   One that is at the kernel's end, or at an end that it had within the last two seconds, is committed only if its range is still a hole (`Write::Expect`), and otherwise gets `EAGAIN`. So is the next of that handle, if it lies further on.
   Looking before the commit was not enough: of 575 racing appends that were confirmed, 66 were lost. With `O_APPEND`, one that surely lies before the end gets `EOPNOTSUPP`.

**Tests.** The six scenarios about flags and positions in `lab/posix/scenarios/appends.py`, which all fail at `d214d2e`, and the scripts under L8 in `lab/bugs/cases`.

**Cost** (reasoned). Each write reads one file of `/proc`. Each save recalls the file's size from the machines that have it open only for writing, and waits for the lease of one that has died.
An asynchronous write that extends a file waits for a save, and may get one needless `EAGAIN` where it goes on into bytes that another machine has added. No format changes.

**Left open.** All of these take AIO or io_uring with one of the two flags, or a node that cannot see its callers.
- A handle's first such append can overwrite a save, if it takes over two seconds longer to arrive than that save's notice does, or another program opens the file in between (reasoned).
- One that follows another machine's truncation leaves a hole, because the kernel is not told that a file has shrunk (W2).
- `RWF_NOAPPEND` at a place where the file may have ended since this machine's last write still appends.

`writes/async_flags_after_resize.py` shows the last two.
