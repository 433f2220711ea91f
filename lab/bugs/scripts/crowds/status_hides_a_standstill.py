"""N940: a read waits for three machines that are paused. On another machine, a program has waited longer for a lock.

It shows if status does not name the first machine and its file, names the second, or goes on naming one afterwards.
"""

import os
import signal
from pathlib import Path

from common import say, status
from load import judge, require
from mounts import Program

NODES, BYTES = 8, 24 << 20


def case(cluster):
    nodes = {int(it["name"].removeprefix("node-")): it for it in cluster.json_of("nodes", cluster.mounts[0])}
    seated = [index for index, it in nodes.items() if it["in_council"]]
    absent = [index for index in nodes if index not in seated]
    require(len(absent) == 3, f"the council has {len(seated)} members")
    Path(cluster.mounts[absent[0]], "scene").write_bytes(os.urandom(BYTES))
    Path(cluster.mounts[absent[0]], "lock").touch()
    reader, holder, waiter = Program(), Program(), Program()
    here, there = (cluster.mounts[index] for index in seated[:2])
    reader(f"file = open('{here}/scene', 'rb')")
    inode = reader("os.fstat(file.fileno()).st_ino")
    holder(f"file = open('{there}/lock'); fcntl.flock(file, fcntl.LOCK_EX)")
    waiter(f"file = open('{there}/lock')")
    waiter.begin("fcntl.flock(file, fcntl.LOCK_EX)")
    require(waiter.end(2) == "waits", "the lock has two holders")

    def told():
        report = status(cluster.binary, cluster.disk(seated[0]) / "data")
        return report.get("nodes_standing_still"), [it for it in report["concerns"] if "stood still" in it]

    for index in absent:
        cluster.processes[index].send_signal(signal.SIGSTOP)
    reader.begin("len(file.read())")
    cluster.wait(lambda: told()[0], 25)
    require(reader.end(0) == "waits", "the read has done without three machines")
    count, lines = told()
    say(count, lines)
    for index in absent:
        cluster.processes[index].send_signal(signal.SIGCONT)
    require(reader.end(90) == BYTES, "the read has not ended")
    is_named = count == 1 and f"inode {inode} " in lines[0] and f"node-{seated[0]} " in lines[0]
    return not (is_named and cluster.wait(lambda: told() == (0, []), 60))


judge(case, NODES, "--capacity", "256MiB")
