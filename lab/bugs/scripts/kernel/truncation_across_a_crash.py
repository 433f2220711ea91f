"""While a node is down, programs truncate files that another machine has written. It returns beside slow managers.

Exits 1 if any of those calls never returns.
"""

import contextlib
import multiprocessing
import os
import signal
import threading
import time
from pathlib import Path

from common import judge, say

FILES, SIZE = 80, 20000


def truncate(file):
    with contextlib.suppress(OSError):
        os.ftruncate(file, SIZE - 300)


def is_asleep_in_fuse(thread):
    return "request_wait_answer" in Path(f"/proc/self/task/{thread.native_id}/wchan").read_text()


def program(cluster, pipe):
    files = [os.open(f"{cluster.mounts[0]}/{number}", os.O_RDWR) for number in range(FILES)]
    for file in files:
        os.pwrite(file, b"D" * 50, 100), os.fsync(file)
    pipe.send("saved"), pipe.recv()
    calls = [threading.Thread(target=truncate, args=[file], daemon=True) for file in files]
    [it.start() for it in calls]
    pipe.send(cluster.wait(lambda: all(map(is_asleep_in_fuse, calls)), 20)), pipe.recv()
    cluster.wait(lambda: not any(it.is_alive() for it in calls), 30)
    pipe.send(sum(it.is_alive() for it in calls))
    os._exit(0)


@contextlib.contextmanager
def slowed(processes):
    def stutter():
        while not is_over.is_set():
            for sent, seconds in (signal.SIGSTOP, 0.06), (signal.SIGCONT, 0.005):
                [it.send_signal(sent) for it in processes], time.sleep(seconds)

    is_over, thread = threading.Event(), threading.Thread(target=stutter, daemon=True)
    thread.start()
    yield
    is_over.set(), thread.join()


def hangs(cluster):
    paths = [Path(f"{cluster.mounts[1]}/{number}") for number in range(FILES)]
    [it.write_bytes(b"a" * SIZE) for it in paths]
    pipe, theirs = multiprocessing.Pipe()
    multiprocessing.Process(target=program, args=[cluster, theirs], daemon=True).start()
    theirs.close(), pipe.recv()
    cluster.processes[0].kill(), cluster.processes[0].wait()
    for path in paths:
        os.pwrite(os.open(path, os.O_WRONLY), b"F" * 50, 300)
    pipe.send("truncate")
    assert pipe.recv(), "the truncations have not reached the mount"
    with slowed([cluster.processes[1], cluster.processes[2]]):
        cluster.start(0)
        is_mounted = cluster.wait(lambda: cluster.is_mounted(0))
        time.sleep(1)
    assert is_mounted, "the node has not come back"
    pipe.send("count")
    say(f"{(waiting := pipe.recv())} of {FILES} calls are still waiting")
    return waiting > 0


judge(hangs, 3, "--capacity", "256MiB")
