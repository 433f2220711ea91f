"""N891: an ordinary user's job has a log's last page mapped, so each append elsewhere has its node hurry it.

The job keeps changing its own policy. Exits 1 if a change is refused or undone, or if its child is born with the loan.
"""

import itertools
import mmap
import os
import time
from functools import partial
from pathlib import Path

from common import say
from load import judge, shared_directory
from mounts import as_user
from starving import is_real_time, start

LOANS = 10
LOAD_INTERVAL_SECONDS = 0.3
WAIT_SECONDS_MAX = 120


def append(log: Path) -> None:
    while True:
        with open(log, "ab") as file:
            file.write(b"x")


def child_is_real_time() -> bool:
    return os.waitpid(start(lambda: os._exit(is_real_time(os.getpid()))), 0)[1] != 0


def job(log: Path) -> str:
    loans, next_load, limit = 0, 0.0, time.monotonic() + WAIT_SECONDS_MAX
    with open(log, "rb") as file, mmap.mmap(file.fileno(), 1, prot=mmap.PROT_READ) as page:
        policies = itertools.cycle([os.SCHED_BATCH, os.SCHED_OTHER])
        while loans < LOANS and time.monotonic() < limit:
            # A job that asked for the page at once would sleep until the file had grown.
            if time.monotonic() > next_load and page[0]:
                next_load = time.monotonic() + LOAD_INTERVAL_SECONDS
            policy, had_loan = next(policies), is_real_time(os.getpid())
            os.sched_setscheduler(0, policy, os.sched_param(0))
            if had_loan and is_real_time(os.getpid()):
                loans += 1
                if child_is_real_time():
                    return "its child had the loan"
            if os.sched_getscheduler(0) != policy:
                return "its policy was changed"
    return "as on a local disk" if loans == LOANS else "no loan"


def case(cluster):
    here, there = (Path(it, "log") for it in shared_directory(cluster, "farm")[:2])
    there.write_bytes(b"x")
    there.chmod(0o644)
    appender = start(partial(append, there))
    seen = as_user(1000, partial(job, here))
    os.kill(appender, 9)
    say("the job's changes of policy:", seen)
    assert seen != "no loan", "the job was not hurried"
    return seen != "as on a local disk"


if os.system("chrt --fifo 1 true") == 0:
    judge(case, 3)
