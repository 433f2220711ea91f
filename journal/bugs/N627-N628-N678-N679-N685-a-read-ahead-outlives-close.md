# N627, N628, N678, N679 and N685: a read ahead keeps a closed file in use

Found by two independent tests of 40c8c4e3: with a studio's programs, and of the mount.

**How it shows.** With no fault, a program reads the start of a file that is not cached, and closes it.

| Id | What follows | Tries that showed it |
|---|---|---|
| N627, N678 | `flock` with `LOCK_NB` is refused, after the holder has exited or its `close` has returned. | 16 of 20, and 31 of 40 |
| N628 | `cp` over a program that has ended gives `ETXTBSY`. | 10 of 10 |
| N679 | `execve` gives `ETXTBSY` after the last writer's `close`. | 39 of 40 |
| N685 | The program opens the file again, and takes an `F_OFD_SETLK` lock. The range of its closed descriptor stays locked for as long as the new one is open. | 8 of 10 |

**Cause.** A read ahead holds a reference to its handle, so Linux sends `RELEASE` only when the last has been answered. `finish_closes` (`fs/locks/closes.rs`) waits only for the kernel's queue, and `Executables::check` for nothing.
In N685, a lock's owner is the address of the kernel's file, which the next `open` gets at once. `HeldLocks::add` gives all that owner's locks to the new handle, so the late `RELEASE` frees none.

**Fix** (`vfs/releases.rs`). Before a call is refused for a handle's sake, the node catches up with the kernel, lets the fills that it then has for that handle end, waits until their replies have been written, and catches up again.
Fills of several pages that take over 250 ms are refused, since they are reads ahead, and Linux asks again for a page that is wanted. A lock does this only for handles that have had a `FLUSH`, so a holder that has closed nothing is not disturbed. A program's end sends no `FLUSH`, so `ETXTBSY` does it for all.
For N685, an owner that locks through a second handle first does the same for its former one.

| Option | Verdict |
|---|---|
| Only wait for the fills | A call that must not wait would then do so for as long as a slow link or a missing store takes. |
| Refuse them at once | Whoever polls a lock would keep its holder reading single pages. |
| Catch up straight after the last fill has returned | A long reply is written by another thread, and the `RELEASE` follows only that. Hence `Replies` in the mount. This was seen by reading. |
| Take a `FLUSH` for the last close | Every `fork` and `exec` sends one. |

**Cost.** A refusal takes two more errands if the holder has closed a copy of its descriptor, and up to 250 ms if it is reading cold data. With no read, the median was 3.0 ms before and 8.9 ms after, but that is a release build against a development build, on a host with a load of 300.

**What is left.** A fill of one page is never refused, since its reader might get the error. If such a read ahead takes over a second, the lock is still refused, as W22 says of a very busy machine.

**Tests.** `releases.rs` in `lab/kernel`, on a quick link and a slow one. Three of its four failed before, and the fourth is for the bystander. The five cases of `read_ahead_outlives_close.py` are all listed under N627, and only they show N685.
The read must go through the locked descriptor: a first version that opened the file again showed nothing.
