"""Every machine appends to some logs, which programs follow by `sendfile`. Their copies must equal the logs.

The races are forced in `followers.rs` of the model, and show here only in some runs.
With `paused` (N981), the first node is paused, so that its unsaved appends land behind the others'.
With `synchronous` (N1022), the appends have `O_DSYNC`, and all run on one core, so that they often overtake each other.
"""

import multiprocessing
import os
import random
import signal
import sys
import time
from pathlib import Path

from common import say
from load import judge, require

IS_PAUSED = "paused" in sys.argv
LOGS, SECONDS = 8, 4


def append(path, over):
    log = os.open(path, os.O_WRONLY | os.O_APPEND | (0 if IS_PAUSED else os.O_DSYNC))
    while not over.wait(random.expovariate(300 if IS_PAUSED else 50)):
        os.write(log, random.randbytes(random.randrange(8, 160)).hex().encode())
    os.close(log)


def follow(path, over, copy):
    log, sink, at = os.open(path, os.O_RDONLY), os.open(copy, os.O_WRONLY | os.O_CREAT), 0
    while not over.wait(random.expovariate(300)):
        at += os.sendfile(sink, log, at, 1 << 17)


def case(cluster):
    over, jobs, copies = multiprocessing.Event(), [], {}
    for name in map(str, range(LOGS)):
        Path(cluster.mounts[0], name).write_bytes(b"x" * 6000)
        for machine, mount in enumerate(cluster.mounts):
            jobs.append(multiprocessing.Process(target=append, args=(f"{mount}/{name}", over)))
            if machine == 0 or not IS_PAUSED:
                copies[copy := cluster.home / f"{name}.{machine}"] = name
                jobs.append(multiprocessing.Process(target=follow, args=(f"{mount}/{name}", over, copy)))
    for job in jobs:
        job.start()
    time.sleep(1)
    if IS_PAUSED:
        cluster.processes[0].send_signal(signal.SIGSTOP)
    time.sleep(SECONDS - 1), over.set()
    cluster.processes[0].send_signal(signal.SIGCONT)
    for job in jobs:
        job.join()
    require(not any(it.exitcode for it in jobs), "a call has failed")
    logs = {name: Path(cluster.mounts[1], name).read_bytes() for name in copies.values()}
    wrong = [it.name for it, name in copies.items() if not logs[name].startswith(it.read_bytes())]
    say(f"{len(wrong)} of {len(copies)} copies are wrong", *wrong)
    return bool(wrong)


if not IS_PAUSED:
    os.sched_setaffinity(0, [random.choice(list(os.sched_getaffinity(0)))])
judge(case, 3)
