"""A file grows while a node is away. A program there copies it from its start, by `copy_file_range` until that gives 0.

It must get all of the file, and no error. The node is paused, or with `restart` it is killed and started again.
"""

import os
import signal
import sys
from pathlib import Path

from common import Cluster, say
from kernel_cases import save
from mounts import Program, judge

# One copy goes by the descriptor's position, and the other by an offset.
STEPS = "os.copy_file_range(file, copy, 99)", "os.copy_file_range(file, copy, 99, os.lseek(copy, 0, os.SEEK_CUR))"


def case(cluster: Cluster) -> bool:
    here, there = (Path(cluster.mounts[index], "frame") for index in (1, 2))
    there.write_bytes(b"old")
    copiers = [Program() for _ in STEPS]
    for number, copier in enumerate(copiers):
        copier(f"file, copy = os.open('{here}', os.O_RDONLY), os.open('{here}{number}', os.O_RDWR | os.O_CREAT)")
        assert copier("os.pread(file, 9, 0)") == b"old", "the file cannot be read"
    node = cluster.processes[1]
    node.send_signal(signal.SIGKILL if "restart" in sys.argv else signal.SIGSTOP)
    os.waitpid(node.pid, os.WUNTRACED)
    save(str(there), b" and new", 3)
    for copier, step in zip(copiers, STEPS, strict=True):
        copier.begin(f"list(iter(lambda: {step}, 0)) and os.pread(copy, 99, 0)")
        assert copier.end(0.3) == "waits", "a copy has not waited for the node"
    if "restart" in sys.argv:
        cluster.start(1)
    else:
        node.send_signal(signal.SIGCONT)
    say("the copies give", copies := [it.end() for it in copiers])
    return set(copies) != {b"old and new"}


judge(case, 3)
