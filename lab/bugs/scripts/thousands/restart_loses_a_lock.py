"""N668: a job has unsaved stores in 4,500 small mapped files, and its node is restarted.

It shows if another user's lock has then gone to a waiter. It runs on two cores, since it did not show on six.
With `control` the job has 200 files. With `stalled` it has 1,000, and the old process is paused amid its stop until
the lock has gone. It then shows unless the command gives 2.
"""

import os
import signal
import subprocess
import sys

from common import run, say
from load import Contest, import_files, judge, mapper, require
from mounts import IS_CONTROL


def stalled(cluster):
    names = import_files(cluster, "caches", 1000, 500)
    contest, _job = Contest(cluster, 4, 1), mapper(cluster.mounts[4], names)
    restart = subprocess.Popen(["larkfs", "restart", "--out-of-turn", cluster.mounts[4]])
    while "stopping" not in (cluster.home / "4.log").read_text():
        require(restart.poll() is None, "the restart did not begin")
    cluster.processes[4].send_signal(signal.SIGSTOP)
    require(cluster.wait(contest.is_lost, 60), "the lock has not gone")
    cluster.processes[4].send_signal(signal.SIGCONT)
    say(f"the lock is lost, and the restart gave {restart.wait()}")
    return restart.returncode != 2


def case(cluster):
    names = import_files(cluster, "caches", 200 if IS_CONTROL else 4500, 500)
    contest, _job = Contest(cluster, 4, 1), mapper(cluster.mounts[4], names)
    status, output = run("larkfs", "restart", cluster.mounts[4], limit=90)
    require(status != 1, f"the restart did not begin: {output[-80:]!r}")
    say(f"the restart gave {status}; another user's lock is lost: {(is_lost := contest.is_lost())}")
    return is_lost


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
judge(stalled if "stalled" in sys.argv else case, 5)
