"""N692: a turn at a lock costs something for each machine that waits.

It shows if a call takes over twice the recalls or entries of the log among twelve machines that it takes among three.
With `control` each machine has a file of its own.
"""

import fcntl
import os
import time
from pathlib import Path

from common import say
from load import Crowd, counted, judge, require, shared_directory
from mounts import IS_CONTROL

FEW, MANY = 3, 12


def count_under_lock(path):
    with open(path, "r+b", 0) as counter:
        fcntl.flock(counter, fcntl.LOCK_EX)
        os.pwrite(counter.fileno(), b"%12d" % (int(counter.read()) + 1), 0), os.fsync(counter.fileno())


def costs(cluster, machines):
    homes = shared_directory(cluster, f"among{machines}")[:machines]
    paths = [f"{home}/{index * IS_CONTROL}" for index, home in enumerate(homes)]
    for path in paths:
        Path(path).write_bytes(b"%12d" % 0)
    counts = counted(cluster, "manager_proposals", "manager_recalls")
    crowd = Crowd(count_under_lock, paths)
    time.sleep(3)
    calls, _ = crowd.end(5)
    require(calls, f"no call has ended among {machines} machines")
    entries, recalls = (count / len(calls) for count in counts())
    say(f"among {machines} machines, each of {len(calls)} calls took {entries:.1f} entries and {recalls:.1f} recalls")
    return entries, recalls


def case(cluster):
    return any(many > 2 * few + 2 for few, many in zip(costs(cluster, FEW), costs(cluster, MANY), strict=True))


judge(case, MANY, "--capacity", "256MiB")
