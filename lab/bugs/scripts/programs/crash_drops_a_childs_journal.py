"""A job has a file locked. Its child writes the journal, kills the node and exits.
With `thread`, the journal is opened and written by a thread that ends first.

Exits 1 if the job can then save the locked file, although the journal lacks those writes.
Without `thread`, so it does if another job of the same user cannot save its own locked file.
"""

import sys
from pathlib import Path

from databases import end, start_again
from load import require
from mounts import Program, judge

HAS_THREAD = "thread" in sys.argv
CHILD = """
import os, signal, sys, threading
writer = threading.Thread(target=lambda: os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b"undo"))
(writer.start(), writer.join()) if sys.argv[3] == "True" else writer.run()
os.kill(int(sys.argv[2]), signal.SIGKILL)
"""
SAVE = "os.write(file, b'new'), os.fsync(file)"


def case(cluster):
    here, node, job, other = cluster.mounts[0], cluster.processes[0], Program(), Program()
    for name, program in ("rows", job), ("own", other):
        program(f"import subprocess; file = os.open('{here}/{name}', os.O_WRONLY | os.O_CREAT)")
        require(program(f"fcntl.flock(file, fcntl.LOCK_EX), {SAVE}") == (None, 3, None), "a job has no lock")
    words = [sys.executable, "-c", CHILD, f"{here}/journal", str(node.pid), str(HAS_THREAD)]
    job(f"child = subprocess.Popen({words})")
    node.wait()
    start_again(cluster, 0)
    status, saved, beside = job("child.wait()"), job(SAVE), other(SAVE)
    journal = Path(cluster.mounts[1], "journal").read_bytes()
    end(job, other)
    print(f"the child ends with {status}, and the journal has {journal}; the job gets {saved}, and the other {beside}")
    return (saved == (3, None) and journal != b"undo") or (beside != (3, None) and not HAS_THREAD)


judge(case, 3)
