"""Aims restarts at N837: calls wait 10 s beside jobs that both store to a mapping and write, through O_RDWR.

Each job has a file of its own. About one restart in 3 to 15 shows it.
It exits with 1 once a call has taken 5 s. As root, with the number of restarts:

    PATH=$PWD/target/debug:$PATH PYTHONPATH=lab/bugs/scripts:lab/posix/scenarios python3 -B THIS_FILE 30
"""
import functools
import mmap
import os
import random
import sys
import time

from common import Cluster, say
from kernel_cases import PAGE, Map, in_child, save
from mounts import judge, restart

SIZE, JOBS, RESTARTS, WAIT_SECONDS_MAX = 32 * PAGE, 6, int(sys.argv[1]), 5
has_waited = mmap.mmap(-1, 1)


def work(path: str) -> None:
    random.seed()
    save(path, bytes(2 * SIZE))
    file = os.open(path, os.O_RDWR)
    pages = Map(file, SIZE)
    while True:
        offset, began = random.randrange(SIZE - 20000), time.monotonic()
        if random.getrandbits(1):
            pages.store(offset, random.randbytes(5000))
            time.sleep(0.001)
        else:
            os.pwrite(file, random.randbytes(random.choice([1, 5000, 20000])), offset)
        if time.monotonic() - began >= WAIT_SECONDS_MAX:
            has_waited[0] = 1


def case(cluster: Cluster) -> bool:
    for number in range(JOBS):
        in_child(functools.partial(work, f"{cluster.mounts[0]}/{number}"))
    for count in range(1, RESTARTS + 1):
        time.sleep(0.5)
        restart(cluster, 0)
        time.sleep(0.3)
        if has_waited[0]:
            say(f"a call has waited for restart {count}")
            return True
    return False


judge(case, 3)
