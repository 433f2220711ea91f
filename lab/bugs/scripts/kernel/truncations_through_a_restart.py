"""Programs store to their mapped files and trim them, without a break, while their node is restarted or stopped.

A restart must fail none of the calls. With `stop`, each store that came before the last call must have been saved.
"""

import sys

from common import Cluster, say
from kernel_cases import contents
from mounts import Program, judge, restart

STOPS = "stop" in sys.argv
# The store of each turn is its size. Python's own `ftruncate` would be made again after `EINTR`.
TRIM = """
import select
libc, size, file = ctypes.CDLL(None, use_errno=True), 1 << 30, os.open(path, os.O_RDWR | os.O_CREAT)
os.ftruncate(file, size)
header = memoryview(mmap.mmap(file, 4096)).cast("I")
def trim(turns):
    global size
    for _ in range(turns):
        header[0] = size
        if libc.ftruncate(file, size - 1):
            return errno.errorcode[ctypes.get_errno()]
        size -= 1
        if os.path.exists(done):
            break
"""


def case(cluster: Cluster) -> bool:
    done, jobs = cluster.home / "done", [Program() for _ in range(6)]
    for number, job in enumerate(jobs):
        job(f"path, done = '{cluster.mounts[1]}/{number}', '{done}'\n{TRIM}")
        assert job("trim(1)") is None, "a job has failed before the fault"
    for job in jobs:
        job.begin("trim(size), size")
    if STOPS:
        assert cluster.stop(1) == [0], "the node has not stopped cleanly"
    else:
        restart(cluster, 1)
        done.touch()
    is_broken = False
    for number, job in enumerate(jobs):
        path, end = f"{cluster.mounts[0]}/{number}", job.end()
        stored = int.from_bytes(contents(path, 0, 4), sys.byteorder)
        say("a job ends with", end, "and its file has the store", stored)
        # A store after the stop gives `SIGBUS`.
        if not (STOPS and end == "ended with -7"):
            allowed = [("ENOTCONN", stored), ("ENOTCONN", stored - 1)] if STOPS else [(None, stored - 1)]
            is_broken |= end not in allowed
    return is_broken


judge(case, 3)
