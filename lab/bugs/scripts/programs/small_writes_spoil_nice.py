"""N626 and N683: an ordinary user's job writes some lines to its log, and then lowers its own priority.

Exits 1 unless `nice(5)` leaves it at 5, and `SCHED_BATCH` is allowed. With `control` it sleeps in between.
"""

import os
import time
from functools import partial

from common import say
from load import judge, shared_directory
from mounts import IS_CONTROL, as_user

TRIES = 10
# Each way, and the niceness that it should leave.
WAYS = {
    "nice(5)": (lambda: os.nice(5), 5),
    "SCHED_BATCH": (lambda: os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0)), 0),
}


def job(path, lower):
    log = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    for _ in range(200):
        os.write(log, b"one more line of the job's settings\n")
    if IS_CONTROL:
        time.sleep(0.2)
    lower()
    time.sleep(0.1)
    return os.getpriority(os.PRIO_PROCESS, 0)


def case(cluster):
    os.setpriority(os.PRIO_PROCESS, 0, 0)
    log = shared_directory(cluster, "farm")[0] + "/log"
    seen = {name: {as_user(1000, partial(job, log, lower)) for _ in range(TRIES)} for name, (lower, _) in WAYS.items()}
    say("the niceness afterwards, or the error:", seen)
    return seen != {name: {niceness} for name, (_, niceness) in WAYS.items()}


judge(case, 3)
