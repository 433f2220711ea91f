"""N965: a waiter whose program has a fast timer never gets a place in a lock's line. `control` has no timer.

Its handler has `SA_RESTART`. The timer is faster than a request to the manager.
It shows if that waiter gets under a quarter of the turns that each of the others gets.
"""

import fcntl
import multiprocessing
import os
import signal
import time
from pathlib import Path

from common import say
from mounts import IS_CONTROL, judge

NODES, PERIOD, TURNS = 4, 0.0001, 30


def take_turns(path, node, has_timer, turns):
    file = os.open(path, os.O_RDONLY)
    if has_timer:
        while sum(turns) < NODES:
            time.sleep(0.01)
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.siginterrupt(signal.SIGALRM, False)
        IS_CONTROL or signal.setitimer(signal.ITIMER_REAL, PERIOD, PERIOD)
    while True:
        fcntl.flock(file, fcntl.LOCK_EX)
        turns[node] += 1
        time.sleep(0.02)
        fcntl.flock(file, fcntl.LOCK_UN)


def case(cluster):
    paths = [Path(it, "lock") for it in cluster.mounts]
    paths[0].touch()
    manager = int(cluster.json_of("where", paths[0])["manager"].split()[0].removeprefix("node-"))
    timed, turns = (manager + 1) % NODES, multiprocessing.RawArray("i", NODES)
    jobs = [
        multiprocessing.Process(target=take_turns, args=[path, node, node == timed, turns], daemon=True)
        for node, path in enumerate(paths)
    ]
    for job in jobs:
        job.start()
    have_had_turns = cluster.wait(lambda: max(turns) >= TURNS)
    counts = list(turns)
    for job in jobs:
        job.kill()
    say(f"the turns were {counts}, and node {timed} had the timer")
    assert have_had_turns, "nobody gets turns"
    return counts[timed] < TURNS / 4


judge(case, NODES)
