# N964: a holder's lost lock gives `EIO` to the waiters on its machine

Found by an independent test of shared logs and locks. **It is open**, and 40c8c4e3 has it too.

## How it showed
Two programs on one machine had a file open with `O_RDWR`. One held its lock, and had only read it. The node was paused, and another machine took the lock.
The other program had not read, written or mapped the file, but got `EIO` from `F_SETLKW`, even if it first asked 3 s after the node's return. No write had been dropped. It shows every time, and never if the holder has not read.

## Cause
In `fence_sparing`, in `fs/session/fence.rs`, `may_have_written` holds for every handle with `O_RDWR` once the file has had pages. So anybody's plain read defeats both `only_waits` and `is_stranger`.

## What might cure it
Count such a handle only if stores can really have been dropped: the file may be mapped for writing, and dirty pages were found or dropped. That has not been tried, for lack of time. A mistake there would hide a loss.

## Test
`programs/lost_lock_fails_its_waiters.py`, which is expected to fail.
