"""No fault. Three machines append to one log with RWF_APPEND, through AIO and then through io_uring.

A machine's first collision may give EAGAIN. It must then get none, for as long as its calls come closely.
Exits 1 if it does, or if the log has anything but the appends that have succeeded, each machine's in their order.
"""
import os
import time
from pathlib import Path

from asynchronous import ASYNCHRONOUS_WRITES
from common import each, judge, not_set_up, say

APPENDS = 50
# A busy host can hold a machine up for so long that the others go on without it.
STALL_SECONDS = 0.25


def contest(cluster, write):
    def append(node):
        file = os.open(f"{cluster.mounts[node]}/{write.__name__}", os.O_WRONLY | os.O_CREAT)
        lines, refusals, may_be_refused, last = [], 0, True, time.monotonic()
        for number in range(APPENDS):
            line, is_refused = b"%d %d" % (node, number), False
            try:
                write(file, line + b"\n", 0, os.RWF_APPEND)
                lines.append(line)
            except BlockingIOError:
                is_refused = True
            may_be_refused |= time.monotonic() - last > STALL_SECONDS
            refusals += is_refused and not may_be_refused
            may_be_refused, last = may_be_refused and not is_refused, time.monotonic()
            time.sleep(0.002)
        os.close(file)
        return lines, refusals

    written, refusals = zip(*each(append, range(3)), strict=True)
    found = Path(cluster.mounts[0], write.__name__).read_bytes().splitlines()
    is_right = sorted(found, key=lambda line: line[:1]) == [line for lines in written for line in lines]
    say(f"{write.__name__}: the log has {len(found)} lines, and is right: {is_right}; further refusals: {refusals}")
    return any(refusals) or not is_right


def case(cluster):
    failures = [contest(cluster, write) for write in ASYNCHRONOUS_WRITES]
    return any(failures) if failures else not_set_up()


judge(case, 3, "--capacity", "256MiB")
