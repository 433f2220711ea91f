"""Unlocking saves, and a write under a lock is never applied over a later holder's. That must hold for stores too.

No fault is needed. Exits 1 if the next holder of the lock misses the store, or has its own save undone by it.
"""
from kernel_cases import *


def next_holder(_, a, b, c):
    save(a, b"0" * PAGE)
    first, second = os.open(a, os.O_RDWR), os.open(b, os.O_RDWR)
    map = Map(first, PAGE)
    fcntl.lockf(first, fcntl.LOCK_EX)
    map.store(0, b"1")
    fcntl.lockf(first, fcntl.LOCK_UN)

    fcntl.lockf(second, fcntl.LOCK_EX)
    found = os.pread(second, 1, 0)
    os.pwrite(second, b"2", 0), os.fsync(second)
    fcntl.lockf(second, fcntl.LOCK_UN)
    time.sleep(2.5)
    last = contents(c, 0, 1)
    map.unmap(), os.close(first), os.close(second)
    return (found, last) != (b"1", b"2"), f"the first holder stored 1; the second found {found}, and saved 2; the file has {last}"


def counter(_, a, b, c):
    """Two nodes take turns to add one to a mapped counter, under flock."""
    save(a, bytes(PAGE))
    fds = [os.open(path, os.O_RDWR) for path in (a, b)]
    maps = [Map(fd, PAGE) for fd in fds]
    for turn in range(100):
        fd, map = fds[turn % 2], maps[turn % 2]
        fcntl.flock(fd, fcntl.LOCK_EX)
        map.store(0, bytes([map.load(0, 1)[0] + 1]))
        fcntl.flock(fd, fcntl.LOCK_UN)
    for fd, map in zip(fds, maps):
        map.sync(), map.unmap(), os.close(fd)
    return contents(c)[0] != 100, f"after 100 turns the counter is {contents(c)[0]}"


main([next_holder, counter])
