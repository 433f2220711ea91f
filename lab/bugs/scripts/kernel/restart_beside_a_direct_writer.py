"""Files grow on two machines, and one of those restarts its node. Its writers have opened with plain `O_WRONLY`.

Exits 1 if a program there gets `SIGBUS` from a mapping of as many bytes as `fstat` has given.
"""

import mmap
import multiprocessing
import os
import random
import signal
import time

from common import say
from mounts import judge, restart

FILES, ROUNDS = 9, 3
is_over = multiprocessing.RawValue("i")


def beats(rate):
    while not is_over.value:
        yield time.sleep(random.expovariate(rate))


def lengthen(path, flags):
    file = os.open(path, os.O_WRONLY | flags)
    for _ in beats(random.choice([10, 60, 200])):
        os.pwritev(file, [b"x" * random.choice([30, 500, 3000])], 0, os.RWF_APPEND)


def follow(path):
    file, at = os.open(path, os.O_RDONLY), 0
    for _ in beats(100):
        if (size := os.fstat(file).st_size) > at:
            with mmap.mmap(file, size, prot=mmap.PROT_READ) as pages:
                at += len(pages[at:size])


def kills_a_reader(cluster, turn):
    is_over.value, jobs = 0, []
    for number in range(FILES):
        here, there = (f"{mount}/{turn}.{number}" for mount in cluster.mounts[:2])
        os.mknod(there)
        jobs += [(lengthen, here, 0), (lengthen, there, os.O_APPEND), (follow, here)]
    jobs = [multiprocessing.Process(target=target, args=arguments, daemon=True) for target, *arguments in jobs]
    [it.start() for it in jobs]
    for _ in range(2):
        time.sleep(1), restart(cluster, 0)
    is_over.value = 1
    ends = [it.join() or it.exitcode for it in jobs]
    assert set(ends) <= {0, -signal.SIGBUS}, f"the programs ended with {ends}"
    say(f"{ends.count(-signal.SIGBUS)} of {FILES} readers died of SIGBUS")
    return any(ends)


judge(lambda cluster: any(kills_a_reader(cluster, it) for it in range(ROUNDS)), 3)
