"""Four machines append to a log and follow it, and a fifth empties it now and then, as `copytruncate` does.

A node that runs out of tries for a page has stalled the log for seconds. That still comes of a narrow race, after
about one emptying in fifty. Exits 1 if it comes, or a call fails, after more than one in four.
"""

import ctypes
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from common import say
from mounts import attempt, judge

ROTATIONS, FULL_BYTES, READ_BYTES = 20, 16384, 1 << 20
libc = ctypes.CDLL(None, use_errno=True)


def append(file):
    os.write(file, b"x" * random.randrange(20, 1500)), os.fsync(file)


def read(file):
    # Python would hide an EINTR.
    if libc.pread(file, ctypes.create_string_buffer(READ_BYTES), READ_BYTES, ctypes.c_long(0)) < 0:
        raise OSError(ctypes.get_errno(), "read")


def case(cluster):
    logs, errors, is_over = [f"{mount}/log" for mount in cluster.mounts], [], False

    def repeat(call, file):
        while not is_over:
            errors.extend(filter(None, [attempt(call, file)]))
            time.sleep(random.uniform(0, 0.03))

    os.mknod(logs[0])
    ways = [(append, os.O_WRONLY | os.O_APPEND)] * 2 + [(read, os.O_RDONLY)]
    with ThreadPoolExecutor(4 * len(ways)) as pool:
        try:
            jobs = [pool.submit(repeat, call, os.open(log, flags)) for log in logs[:4] for call, flags in ways]
            for _ in range(ROTATIONS):
                assert cluster.wait(lambda: os.path.getsize(logs[4]) > FULL_BYTES), "the log does not grow"
                os.truncate(logs[4], 0)
        finally:
            is_over = True
    [it.result() for it in jobs]
    stalls = sum(log.read_text().count("unsettled_tries=25") for log in cluster.home.glob("*.log"))
    say(f"{stalls} pages were given up, and calls gave {errors}")
    return stalls + len(errors) > ROTATIONS / 4


judge(case, 5)
