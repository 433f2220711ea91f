"""No fault. Two machines append to one log through io_uring with RWF_APPEND. An append may wait, but must not fail.

Exits 1 if one gives EAGAIN, 0 if none does, 2 if the case could not be set up.
"""
import os, sys
from pathlib import Path
from common import each, judge, not_set_up, say

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import ASYNCHRONOUS_WRITES, ring_write

APPENDS = 200


def case(c):
    def append(node):
        fd, refused = os.open(f"{c.mounts[node]}/log", os.O_WRONLY | os.O_CREAT), 0
        for _ in range(APPENDS):
            try:
                ring_write(fd, b"line\n", 0, os.RWF_APPEND)
            except BlockingIOError:
                refused += 1
        return refused

    if ring_write not in ASYNCHRONOUS_WRITES:
        return not_set_up()
    refused = sum(each(append, [0, 1]))
    say(f"{refused} of {2 * APPENDS} appends gave EAGAIN")
    return bool(refused)


judge(case, 3, "--capacity", "256MiB")
