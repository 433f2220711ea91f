"""N663: a `find` passes 4,500 directories. A job's working directory is then moved while that machine's node is paused.

It shows if `getcwd` stays old once the node is back. With `control` there are 500 directories.
With `above` its parent is moved instead.
"""

import os
import signal
import sys

from common import say
from load import job_of, judge, must_run, require
from mounts import IS_CONTROL

DIRECTORIES = 500 if IS_CONTROL else 4500


def case(cluster):
    there, here = cluster.mounts[1:3]
    os.makedirs(f"{there}/wip/shot"), os.mkdir(f"{there}/final")
    source = cluster.home / "library"
    for number in range(DIRECTORIES):
        (source / f"{number // 100}/{number}").mkdir(parents=True)
    must_run("larkfs", "import", source, f"{there}/library")
    job = job_of(1000, f"os.chdir('{here}/wip/shot')")
    must_run("find", f"{here}/library", "-size", "+1M")
    cluster.processes[2].send_signal(signal.SIGSTOP)
    moved = "" if "above" in sys.argv else "/shot"
    os.rename(f"{there}/wip{moved}", f"{there}/final{moved}"), os.makedirs(f"{there}/wip/shot")
    cluster.processes[2].send_signal(signal.SIGCONT)
    require(cluster.wait(lambda: cluster.is_ok(2), 20), "the node has not come back")
    is_right = cluster.wait(lambda: job("os.getcwd()") == f"{here}/final/shot", 5)
    say("with the node back, getcwd gives", job("os.getcwd()").removeprefix(here))
    return not is_right


judge(case, 3)
