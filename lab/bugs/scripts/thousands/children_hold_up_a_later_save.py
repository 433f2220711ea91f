"""N700: a program whose 1,000 children run `sleep`, and so map nothing, reads a file of 512 MiB and closes it.

Later a machine dies that has never opened that file. It shows if a third machine's save of one byte of it then takes
over 5 s. With `control` the reader has no children. The nodes get two cores.
N1063: with `reader` the machine that dies has opened the file, but has no children.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from common import say
from load import judge, shared_directory, spawn
from mounts import IS_CONTROL

CHILDREN, MIB = 0 if IS_CONTROL else 1000, 512


def read_beside_children(path):
    children = [subprocess.Popen(["sleep", "600"]) for _ in range(CHILDREN)]
    with open(path, "rb") as file:
        while file.read(1 << 20):
            pass
        # The node counts a reader's descendants now and then.
        time.sleep(5)
    for child in children:
        child.kill(), child.wait()


def case(cluster):
    writer, reader, *_, doomed = map(Path, shared_directory(cluster, "show"))
    (writer / "notes").write_bytes(b"n"), (writer / "pack").write_bytes(b"p" * (MIB << 20))
    spawn(read_beside_children, reader / "pack").join()
    # That machine gets a token in the file's shard, so that the next save there finds it dead.
    (doomed / "notes").read_bytes()
    if "reader" in sys.argv:
        os.close(os.open(doomed / "pack", os.O_RDONLY))
    os.killpg(cluster.processes[4].pid, signal.SIGKILL), cluster.processes[4].wait()
    (writer / "notes").write_bytes(b"m")
    began = time.monotonic()
    with open(writer / "pack", "r+b") as pack:
        pack.write(b"q")
    say(f"the save took {(took := time.monotonic() - began):.2f} s")
    return took > 5


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
judge(case, 5)
