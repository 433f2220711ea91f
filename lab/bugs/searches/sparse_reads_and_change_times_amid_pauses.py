"""A search for two wrong answers while nodes are paused for long enough that a seek gives up waiting for a save.
A read by `SEEK_DATA` and `SEEK_HOLE` must give all that was written, and no machine may see a `ctime` go back.
It is run by hand, as root, with `larkfs` on the path and lab/bugs/scripts on `PYTHONPATH`.
The arguments are a seed and a number of seconds."""

import collections
import ctypes
import errno
import mmap
import os
import random
import signal
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from common import Cluster, judge, say

SEED, SECONDS, SIZE = int(sys.argv[1]), float(sys.argv[2]), 4 << 20
PUNCH_HOLE = 3
LIBC = ctypes.CDLL(None, use_errno=True)
counts: collections.Counter[str] = collections.Counter()


def read_sparsely(fd: int) -> bytearray:
    """As `cp` and `tar` do, it takes an empty run of data for the end."""
    found, at = bytearray(SIZE), 0
    while at < SIZE:
        began = time.monotonic()
        try:
            start = os.lseek(fd, at, os.SEEK_DATA)
        except OSError as error:
            assert error.errno == errno.ENXIO
            break
        counts["seeks that waited for a second"] += time.monotonic() - began >= 1
        if (at := os.lseek(fd, start, os.SEEK_HOLE)) == start:
            break
        found[start:at] = os.pread(fd, at - start, start)
    counts["sparse reads"] += 1
    return found


def sparse(mounts: list[str], index: int, goes_on: Callable[[], bool]) -> str | None:
    draw, name = random.Random(SEED * 10 + index), f"sparse{index}"
    while goes_on():
        fd, expected = os.open(f"{mounts[index]}/{name}", os.O_RDWR | os.O_CREAT | os.O_TRUNC), bytearray(SIZE)
        os.ftruncate(fd, SIZE)
        for _ in range(draw.randrange(1, 12)):
            length = draw.choice([1, 100, 4096, 70_000, 600_000])
            at, kind = draw.randrange(SIZE - length), draw.random()
            data = bytes(length) if kind < 0.2 else draw.randbytes(length)
            if kind < 0.2:
                assert LIBC.fallocate(fd, PUNCH_HOLE, ctypes.c_long(at), ctypes.c_long(length)) == 0
            else:
                os.pwrite(fd, data, at)
            expected[at : at + length] = data
            if draw.random() < 0.5 and read_sparsely(fd) != expected:
                return f"{name} reads wrong on its writer"
        os.close(fd)
        fd = os.open(f"{draw.choice(mounts)}/{name}", os.O_RDONLY)
        if read_sparsely(fd) != expected:
            return f"{name} reads wrong after its close"
        os.close(fd)
    return None


def link_and_unlink(path: str, name: str) -> None:
    os.link(path, name)
    os.unlink(name)


def times(mounts: list[str], index: int, goes_on: Callable[[], bool]) -> str | None:
    draw, path, latest = random.Random(SEED * 10 + 5 + index), f"{mounts[index]}/dated", 0
    fd = os.open(path, os.O_RDWR)
    changes: dict[str, Callable[[], object]] = {
        "write": lambda: os.pwrite(fd, b"x", index * mmap.PAGESIZE),
        "fsync": lambda: os.fsync(fd),
        "chmod": lambda: os.chmod(path, draw.choice([0o644, 0o664])),
        "unlink": lambda: link_and_unlink(path, f"{path}{index}"),
        "nothing": lambda: time.sleep(0.02),
    }
    while goes_on():
        try:
            changes[name := draw.choice(list(changes))]()
        except OSError as error:
            # A file gets no new name while a writer of it is away.
            assert (name, error.errno) == ("unlink", errno.EIO), error
            counts["refused links"] += 1
        found = os.stat(path).st_ctime_ns
        if found < latest:
            return f"after {name}, node {index} saw the ctime go back by {(latest - found) / 1e9} s"
        latest = found
        counts["change times"] += 1
    return None


def case(cluster: Cluster) -> bool:
    draw, end = random.Random(SEED), time.monotonic() + SECONDS
    with open(f"{cluster.mounts[0]}/dated", "wb") as file:
        file.write(bytes(3 * mmap.PAGESIZE))

    def goes_on() -> bool:
        return time.monotonic() < end

    with ThreadPoolExecutor(6) as pool:
        searches = [pool.submit(it, cluster.mounts, index, goes_on) for it in (sparse, times) for index in range(3)]
        while goes_on():
            paused = draw.sample(list(cluster.processes.values()), draw.choice([1, 2]))
            spans = {signal.SIGSTOP: draw.choice([0.3, 1.1, 1.3, 3]), signal.SIGCONT: draw.uniform(0.3, 1.5)}
            for number, seconds in spans.items():
                for process in paused:
                    process.send_signal(number)
                time.sleep(seconds)
            counts["pauses"] += 1
    say(dict(counts), [it.exception() or it.result() for it in searches])
    return any(it.result() for it in searches)


judge(case, 3, "--capacity", "1GiB")
