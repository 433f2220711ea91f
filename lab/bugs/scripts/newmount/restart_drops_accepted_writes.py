"""Programs on one machine each save a file of their own, again and again, while `larkfs restart` renews their node.
No call may fail, and no accepted write may go missing. The control leaves the restarts out."""

import multiprocessing
import os
import time
from pathlib import Path

from common import say
from mounts import IS_CONTROL, attempt, judge, restart


def save(here, there, failures):
    for _ in range(1_000_000):
        file, data = os.open(here, os.O_RDWR | os.O_CREAT | os.O_TRUNC), b""
        for _ in range(2):
            written = attempt(os.write, file, piece := os.urandom(9000))
            data += piece
            if (synced := attempt(os.fsync, file)) or written != len(piece):
                return failures.put(
                    f"{here.name} (inode {there.stat().st_ino:#x}): write gave {written}, fsync {synced}; another machine has {there.stat().st_size} of {len(data)} bytes"  # noqa: E501
                )
        os.close(file)


def case(cluster):
    failures, restarts = multiprocessing.Queue(), 0
    for number in range(24):
        paths = [Path(it, f"scene{number}") for it in cluster.mounts[:2]]
        multiprocessing.Process(target=save, args=(*paths, failures), daemon=True).start()
    has_restarts = not IS_CONTROL
    end = time.time() + (120 if has_restarts else 30)
    while time.time() < end and failures.empty():
        if has_restarts:
            restart(cluster, 0)
            restarts += 1
        time.sleep(0.3)
    failure = None if failures.empty() else failures.get()
    for it in multiprocessing.active_children():
        it.kill()
    say(f"after {restarts} restarts, each with status 0:", failure or "no call has failed")
    return failure is not None


judge(case, 3)
