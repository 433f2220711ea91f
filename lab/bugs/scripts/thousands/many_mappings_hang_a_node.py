"""N669: a job has unsaved stores in 7,000 small files that it has mapped and closed, and its node is paused for 4 s.

It shows if the job cannot then save them in a minute. With `stop` the node is told to stop, and must end in that time.
That runs on three cores, since it did not show on six. With `control` the job has 500 files.
The node and its keeper take up to 17,000 threads, which is half of a default `pid_max`.
"""

import os
import sys

from common import say
from load import Bystander, import_files, judge, mapper, pause
from mounts import IS_CONTROL

STOPS = "stop" in sys.argv


def case(cluster):
    names = import_files(cluster, "caches", 500 if IS_CONTROL else 7000, 500)
    bystander, job = Bystander(cluster, 4), mapper(cluster.mounts[4], names)
    bystander.reset()
    if STOPS:
        cluster.processes[4].terminate()
        has_ended = cluster.wait(lambda: cluster.processes[4].poll() is not None, 60)
    else:
        pause(cluster, 4, 4)
        has_ended = job("for it in maps: it.sync()", 60) != "waits"
    say(f"it has ended: {has_ended}; another user has waited {bystander.longest_wait()} s")
    return not has_ended


if STOPS:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
judge(case, 5)
