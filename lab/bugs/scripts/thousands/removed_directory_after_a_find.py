"""N664: with no fault, a `find` passes 120,000 files. Another machine then removes a working directory of that machine.

It should stay, empty. With `control` there are 20,000 files.
"""

import os
import time

from common import say
from load import import_files, job_of, judge, must_run
from mounts import IS_CONTROL

FILES = 20_000 if IS_CONTROL else 120_000


def case(cluster):
    there, here = cluster.mounts[1:3]
    os.mkdir(f"{there}/work")
    import_files(cluster, "frames", FILES, FILES)
    job = job_of(1000, f"os.chdir('{here}/work')")
    must_run("find", f"{here}/frames", "-size", "+1M", limit=120)
    # The table of vnodes is trimmed, and the directory reaped, in the background.
    time.sleep(3), os.rmdir(f"{there}/work"), time.sleep(10)
    say("the removed directory's links and names:", answer := job("os.stat('.').st_nlink, os.listdir('.')"))
    return answer != (0, [])


judge(case, 3)
