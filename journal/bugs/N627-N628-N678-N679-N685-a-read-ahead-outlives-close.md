# N627, N628, N678, N679 and N685: a read ahead keeps a closed file in use

Found by two independent tests of 40c8c4e3: with a studio's programs, and of the mount. **It is open.**

**How it shows.** With no fault, a program reads the start of a file that is not cached, and closes it.

| Id | What follows | Tries that showed it |
|---|---|---|
| N627, N678 | `flock` with `LOCK_NB` is refused, after the holder has exited or its `close` has returned. | 16 of 20, and 31 of 40 |
| N628 | `cp` over a program that has ended gives `ETXTBSY`. | 10 of 10 |
| N679 | `execve` gives `ETXTBSY` after the last writer's `close`. | 39 of 40 |
| N685 | The program opens the file again, and takes an `F_OFD_SETLK` lock. The range of its closed descriptor stays locked for as long as the new one is open. | 8 of 10 |

**Cause.** A read ahead holds a reference to its handle, so Linux sends `RELEASE` only when the last has been answered. `finish_closes` (`fs/locks/closes.rs`) waits only for the kernel's queue, and `Executables::check` for nothing.
In N685, a lock's owner is the address of the kernel's file, which the next `open` gets at once. `HeldLocks::add` gives all that owner's locks to the new handle, so the late `RELEASE` frees none.

**Proposed cure.** Before refusing, and before an owner's locks pass to another handle, wait for the fills of the handles that are in the way and have had a `FLUSH`. Then catch up with the kernel, and look again. That is only reasoned.

**Tests.** The five cases of `read_ahead_outlives_close.py`, all listed under N627. The read must go through the locked descriptor: a first version that opened the file again showed nothing.
