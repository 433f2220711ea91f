"""A program has saved half of a scene when its node is paused. Root restores the directory, and the node returns.
The program then saves the rest. The scene was emptied for that, or with `anew` deleted and made again.
With `crash` the node is killed instead, and started again.
With `upgrading` it runs the last release, and with `present` too it stays.

Exits 1 if both succeed, and the scene is not the program's.
So it does if the scene is neither version, or cannot be restored afterwards.
"""

import signal
import subprocess
import sys
from pathlib import Path

from common import Cluster
from databases import start_again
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
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    program = subprocess.Popen([sys.executable, "-c", PROGRAM, there], **pipes)
    if not program.stdout.readline():
        give_up("the first half was not saved")

    # The restore asks that node, and so waits until its lease has ended.
    if "present" not in sys.argv:
        cluster.processes[1].send_signal(signal.SIGKILL if "crash" in sys.argv else signal.SIGSTOP)
    status, _ = lark("restore", here.parent, "--from", "morning")
    start_again(cluster, 1) if "crash" in sys.argv else cluster.processes[1].send_signal(signal.SIGCONT)
    program.communicate()
    marks = yonder.read_bytes()[::MIB]
    found = f"the restore gives {status}, the program {program.returncode}, and the mebibytes begin with {marks!r}"
    if (status, program.returncode, marks) not in [(0, 1, b"OOO"), (2, 0, b"NN")]:
        return verdict(True, found, "")
    cluster.wait(cluster.is_ok) or give_up("the node has not come back")
    is_restored = lark("restore", here.parent, "--from", "morning")[0] == 0 and yonder.read_bytes()[::MIB] == b"OOO"
    return verdict(not is_restored, "it cannot be restored once the program has ended", found)


judge(case, "nln" if "upgrading" in sys.argv else 3, "--capacity", "200MiB")
