"""No fault. Two machines append to one log, and save each line. One uses O_APPEND. The other uses RWF_APPEND, and
before each line writes to a file that it has locked, whose save the append waits for. Exits 1 if a line is missing."""

import fcntl
import itertools
import os
import threading
import time
from pathlib import Path

from common import say
from kernel_cases import in_background
from mounts import judge

LINES = 40
STATE = bytes(2 << 20)


def append(mount, line, flags, own_flags):
    log = os.open(f"{mount}/log", os.O_WRONLY | flags)
    os.pwritev(log, [line], 0, own_flags)
    os.fsync(log)
    os.close(log)
    return line


def case(cluster):
    def keep_appending():
        for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
            saved.append(append(cluster.mounts[0], b"0 %08d\n" % number, os.O_APPEND, 0))
            time.sleep(0.01)

    log, saved, is_over = Path(cluster.mounts[2], "log"), [], threading.Event()
    log.touch()
    state = os.open(f"{cluster.mounts[1]}/state", os.O_WRONLY | os.O_CREAT)
    fcntl.flock(state, fcntl.LOCK_EX)
    other = in_background(keep_appending)
    for number in range(LINES):
        os.pwrite(state, STATE, 0)
        saved.append(append(cluster.mounts[1], b"1 %08d\n" % number, 0, os.RWF_APPEND))
    is_over.set()
    other.join()
    assert other.result == [None], other.result
    found = log.read_bytes().splitlines(keepends=True)
    say(f"{len(saved)} lines were saved, and {len(set(saved) - set(found))} of them are missing")
    return sorted(found) != sorted(saved)


judge(case, 3)
