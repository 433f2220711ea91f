# N442: a lock that had been closed failed the next wait for it

**How it showed.** Once in about forty runs of the drills with new seeds. A worker saved a counter under `flock`, closed it, opened it again and waited for the lock. Its node was cut off, and the wait ended with `EIO`.

**Cause.** An `flock` goes after its `close` has returned, and only once all of the machine's writes are saved. That took over 300 ms here, so the lock was lost while it was being given up.
A lost lock fences its file, and that fails each descriptor with `O_RDWR` if the kernel has had pages: the holder might have stored through it. The new descriptor had never been open under that lock.

**Fix.** If the lock's handle was the file's last, and the file has no unsaved writes, there is nothing to fence. Writes to other files are dropped as before.

**Left.** A descriptor with `O_RDWR` that was open beside the holder's still fails, since nothing tells whether it was stored through.

**Test.** `a_lock_that_is_lost_after_its_close_fails_only_descriptors_that_were_open_under_it`, which failed before. Its first form showed nothing: an unlock that has been sent is never asked back, so it must be held up by a write.
