"""N963: `larkfs restart` kills a program that loads the first byte of a file. `control` leaves out the restarts.

Each machine adds records to the file under `flock`: it makes room with `ftruncate`, gives that back, and writes.
Each also reads the first record, which never changes, through a mapping. About one restart in 20 shows it.
"""

import fcntl
import mmap
import multiprocessing
import os
import signal
import time
from pathlib import Path

from common import run, say
from mounts import IS_CONTROL, judge

NODES, SECONDS, RECORD = 4, 120, b"a record"


def write(path):
    file = os.open(path, os.O_RDWR)
    while True:
        fcntl.flock(file, fcntl.LOCK_EX)
        size = os.fstat(file).st_size
        os.ftruncate(file, size + 40)
        os.ftruncate(file, size)
        os.pwrite(file, RECORD, size)
        fcntl.flock(file, fcntl.LOCK_UN)
        time.sleep(0.01)


def load(path):
    page = mmap.mmap(os.open(path, os.O_RDONLY), 1, prot=mmap.PROT_READ)
    while True:
        page[0], time.sleep(0.002)


def case(cluster):
    paths = [Path(it, "records") for it in cluster.mounts]
    paths[0].write_bytes(RECORD)
    jobs = [multiprocessing.Process(target=it, args=[path], daemon=True) for path in paths for it in (write, load)]
    for job in jobs:
        job.start()
    restarts, has_died, end = 0, False, time.monotonic() + SECONDS
    while time.monotonic() < end and not has_died:
        time.sleep(0.4)
        if not IS_CONTROL:
            run("larkfs", "restart", "--out-of-turn", cluster.mounts[restarts % NODES])
            restarts += 1
        has_died = any(it.exitcode == -signal.SIGBUS for it in jobs)
    say(f"after {restarts} restarts, the jobs' statuses are", [it.exitcode for it in jobs])
    for job in jobs:
        job.kill()
    return has_died


judge(case, NODES)
