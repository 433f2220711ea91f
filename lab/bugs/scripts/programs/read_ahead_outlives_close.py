"""N627, N628, N678, N679 and N685: a file stays in use after its `close`, until its read ahead has been answered.

The argument names one of the ways below, each of which returns the error of a call that should succeed.
The links are slow, so that the read ahead is surely under way. With `control` the file has been read before.
"""

import fcntl
import os
import random
import struct
import subprocess
import sys
import time
from pathlib import Path

from common import say
from kernel_cases import MIB
from load import judge, limit_links
from mounts import IS_CONTROL, attempt

TRIES = 4


def read_and_close(file):
    os.read(file, MIB), os.read(file, MIB), os.close(file)


def lock_at_once(path):
    with open(path) as file:
        return attempt(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def lock_range(file, start):
    fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, start, 10, 0))


def lock_after_exit(here, there):
    """N627."""
    subprocess.run(["sh", "-c", f"(flock 0; head -c 3M) < {here} > /dev/null"], check=True)
    return lock_at_once(there)


def lock_after_close(here, there):
    """N678."""
    fcntl.flock(file := os.open(here, os.O_RDONLY), fcntl.LOCK_EX)
    read_and_close(file)
    return lock_at_once(there)


def replace_after_run(here, _there):
    """N628."""
    subprocess.run([here], check=True)
    return attempt(lambda: os.close(os.open(here, os.O_WRONLY | os.O_TRUNC)))


def run_after_close(here, _there):
    """N679."""
    read_and_close(os.open(here, os.O_RDWR))
    return attempt(subprocess.call, [here])


def range_after_reopening(here, there):
    """N685. The first range stays locked for as long as the second descriptor is open."""
    lock_range(first := os.open(here, os.O_RDWR), 0)
    read_and_close(first)
    lock_range(os.open(here, os.O_RDWR), 100)
    time.sleep(2)
    return attempt(lock_range, os.open(there, os.O_RDWR), 0)


WAYS = [lock_after_exit, lock_after_close, replace_after_run, run_after_close, range_after_reopening]


def case(cluster):
    (way,) = (it for it in WAYS if it.__name__ in sys.argv)
    tries = [[f"{mount}/tool{number}" for mount in cluster.mounts] for number in range(TRIES)]
    for here, _, writer in tries:
        Path(writer).write_bytes(Path("/bin/true").read_bytes() + random.randbytes(9 * MIB)), os.chmod(writer, 0o755)
        if IS_CONTROL:
            Path(here).read_bytes()
    limit_links("200mbit")
    error = next(filter(None, (way(here, there) for here, there, _ in tries)), None)
    say(way.__name__, "gives", error or "no error")
    return bool(error)


judge(case, 3, "--capacity", "256MiB")
