"""Each of three machines keeps moving a directory of its own, which all of them list. One restarts its node often.

Exits 1 if a `rename` fails.
"""

import multiprocessing
import os
import random
import time

from common import say
from mounts import attempt, judge, restart

MACHINES, RESTARTS = 3, 40
is_over = multiprocessing.RawValue("i")


def move(mount, number):
    here, there = f"{mount}/{number}/p", f"{mount}/{number}/z"
    while not is_over.value:
        time.sleep(random.expovariate(100))
        os.rename(here, there)
        here, there = there, here


def look(mount, _):
    while not is_over.value:
        time.sleep(random.expovariate(200))
        attempt(os.listdir, f"{mount}/{random.randrange(MACHINES)}/{random.choice('pz')}")


def case(cluster):
    for number in range(MACHINES):
        os.makedirs(f"{cluster.mounts[0]}/{number}/p")
    places = [(mount, number) for number, mount in enumerate(cluster.mounts)]
    jobs = [multiprocessing.Process(target=job, args=it, daemon=True) for it in places for job in (move, look)]
    [it.start() for it in jobs]
    restarts = 0
    while restarts < RESTARTS and all(it.is_alive() for it in jobs):
        time.sleep(0.5), restart(cluster, 0)
        restarts += 1
    is_over.value = 1
    ends = [it.join() or it.exitcode for it in jobs]
    say(f"after {restarts} restarts the programs ended with {ends}")
    return any(ends)


judge(case, MACHINES)
