"""A new node is paused with an unsaved write, while a node of the last release keeps the cluster at its level.
Another machine saves the file anew, and the old node is upgraded. The write must not land on that save."""

import signal
import time
from pathlib import Path

from common import say
from mounts import Program, judge, upgrade


def case(cluster):
    here, there = Path(cluster.mounts[4], "scene"), Path(cluster.mounts[1], "scene")
    there.write_bytes(b"old old old ")
    writer = Program()
    writer(f"file = os.open('{here}', os.O_WRONLY)")
    with open(there, "r+b", 0) as other:
        other.write(b"OLD")
    assert writer("os.pwrite(file, b'LATE', 4)") == 4
    cluster.processes[4].send_signal(signal.SIGSTOP), time.sleep(4)
    there.write_bytes(b"new new new ")
    upgrade(cluster, 0), time.sleep(12)
    cluster.processes[4].send_signal(signal.SIGCONT)
    say("its fsync gives", writer("os.fsync(file)"), "and the file has", found := there.read_bytes())
    return found != b"new new new "


judge(case, "dnnnn")
