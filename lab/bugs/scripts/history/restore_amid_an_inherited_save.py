"""A program saves half of a scene under the last release. All nodes are upgraded, and the level rises.
Its node is then paused while root restores the directory, and the program saves the rest.

Exits 1 if both succeed, and the scene is not the program's.
With `bystander` there is no upgrade: the program opens a restored scene, and must be able to write after two restarts.
"""

import signal
import sys
from pathlib import Path

from common import Cluster
from databases import start_again
from history_tools import MIB, give_up, lark, take, verdict
from mounts import Program, judge, upgrade

HALF = "os.write(fd, b'N' * (1 << 20)), os.fsync(fd)"
IS_BYSTANDER = "bystander" in sys.argv


def case(cluster: Cluster) -> bool:
    here, there, yonder = (Path(it, "shot/scene") for it in cluster.mounts)
    here.parent.mkdir()
    here.write_bytes(b"O" * 3 * MIB)
    take(cluster.mounts[0], "morning")
    program = Program()
    if IS_BYSTANDER:
        here.write_bytes(b"spoilt")
        lark("restore", here.parent, "--from", "morning")[0] == 0 or give_up("it was not restored")
        program(f"fd = os.open('{there}', os.O_WRONLY)")
        for _ in range(2):
            cluster.stop(1), start_again(cluster, 1)
        saved = program(HALF)
        return verdict(saved != (MIB, None), f"the save gives {saved}", "the save succeeds")

    program(f"fd = os.open('{there}', os.O_WRONLY | os.O_TRUNC)")
    program(HALF) == (MIB, None) or give_up("the first half was not saved")
    for index in range(3):
        upgrade(cluster, index)
    cluster.wait(lambda: cluster.is_ok() and cluster.status()["level"] >= 9) or give_up("the level has not risen")
    cluster.processes[1].send_signal(signal.SIGSTOP)
    status, _ = lark("restore", here.parent, "--from", "morning")
    cluster.processes[1].send_signal(signal.SIGCONT)
    rest, marks = program(HALF), yonder.read_bytes()[::MIB]
    found = f"the restore gives {status}, the rest of the save {rest}, and the mebibytes begin with {marks!r}"
    return verdict((status, rest, marks) not in [(0, "EIO", b"OOO"), (2, (MIB, None), b"NN")], found, found)


judge(case, 3 if IS_BYSTANDER else "lll")
