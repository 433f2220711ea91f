"""A program has saved half of a scene when its node is paused. Root restores the directory, and the node returns.
The program then saves the rest. The scene was emptied for that, or with `anew` deleted and made again.

Exits 1 if both succeed, and the scene is not the program's.
"""

import signal
import subprocess
import sys
from pathlib import Path

from common import Cluster
from history_tools import MIB, give_up, lark, take, verdict
from mounts import judge

PROGRAM = """
import os, sys
with open(sys.argv[1], "wb", 0) as file:
    for _ in range(2):
        file.write(b"N" * (1 << 20)), os.fsync(file.fileno()), print(flush=True), sys.stdin.readline()
"""


def case(cluster: Cluster) -> bool:
    here, there, yonder = (Path(it, "shot/scene") for it in cluster.mounts)
    here.parent.mkdir()
    here.write_bytes(b"O" * 3 * MIB)
    take(cluster.mounts[0], "morning")
    if "anew" in sys.argv:
        there.unlink()
    program = subprocess.Popen([sys.executable, "-c", PROGRAM, there], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    if not program.stdout.readline():
        give_up("the first half was not saved")

    # The restore asks that node, and so waits until its lease has ended.
    cluster.processes[1].send_signal(signal.SIGSTOP)
    status, _ = lark("restore", here.parent, "--from", "morning")
    cluster.processes[1].send_signal(signal.SIGCONT)
    program.communicate()
    marks = yonder.read_bytes()[::MIB]
    found = f"the restore gives {status}, the program {program.returncode}, and the mebibytes begin with {marks!r}"
    return verdict(status == program.returncode == 0 and marks != b"NN", found, found)


judge(case, 3, "--capacity", "200MiB")
