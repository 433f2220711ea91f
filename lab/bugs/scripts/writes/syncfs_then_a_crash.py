"""A program writes to a file that it keeps open, and calls `syncfs`. Exits 1 if a crash then loses a write.
Its machine is cut off meanwhile, unless a call waits for that to end, so that nothing is saved by chance."""

import os
import select
import signal
from pathlib import Path

from common import say
from studio import cut_off, folder, judge, start_python, tell

# The mapping keeps the machine on the file's list of writers, so that it accepts writes during the cut.
JOB = """
import ctypes, mmap, os, sys
frame = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(frame, 1)
pages = mmap.mmap(frame, 0)
print(pages[0]), input()
os.write(frame, b"x" * 9000), os.write(frame, b"x" * 9000)
print(ctypes.CDLL(None).syncfs(frame)), input()
"""


def case(cluster):
    shot = folder(cluster, "shot")
    job = start_python(JOB, f"{shot[4]}/frame")
    assert job.stdout.readline() == "0\n"

    def crash_after_the_sync():
        assert job.stdout.readline() == "0\n"
        os.killpg(cluster.processes[4].pid, signal.SIGKILL)
        job.kill()

    with cut_off(cluster, 4):
        tell(job)
        if has_returned := select.select([job.stdout], [], [], 10)[0]:
            crash_after_the_sync()
    if not has_returned:
        crash_after_the_sync()
    size = len(Path(shot[0], "frame").read_bytes())
    say(f"the file has {size} of its 18000 bytes")
    return size < 18000


judge(case, 5)
