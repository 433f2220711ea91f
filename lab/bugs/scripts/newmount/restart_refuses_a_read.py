"""Programs read a file that never changes, while their node is restarted again and again. No read may fail."""

import multiprocessing
import os
import time
from pathlib import Path

from common import say
from mounts import attempt, judge, restart

BYTES = 1 << 20


def read(path, is_over, failures):
    file = os.open(path, os.O_RDONLY)
    while not is_over.value:
        if (answer := attempt(lambda: len(os.pread(file, BYTES, 0)))) != BYTES:
            say("a read gives", answer)
            failures.value += 1


def case(cluster):
    Path(cluster.mounts[0], "texture").write_bytes(bytes(BYTES))
    is_over, failures = multiprocessing.RawValue("i"), multiprocessing.RawValue("i")
    arguments = f"{cluster.mounts[2]}/texture", is_over, failures
    readers = [multiprocessing.Process(target=read, args=arguments) for _ in range(3)]
    [it.start() for it in readers]
    for _ in range(20):
        time.sleep(0.4), restart(cluster, 2)
    is_over.value = 1
    [it.join() for it in readers]
    return failures.value > 0 or any(it.exitcode for it in readers)


judge(case, 3)
