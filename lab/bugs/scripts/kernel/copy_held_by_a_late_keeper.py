"""A `sendfile` waits for its paused node. The keeper, which holds it, is then late, and the node replaces it as it
wakes. The call must still give the file's bytes. In the control the keeper is not late."""

import contextlib
import os
import signal
import time
from pathlib import Path

from common import Cluster, say
from mounts import IS_CONTROL, Program, judge

# More than a node allows its keeper.
LATENESS_SECONDS = 1


def is_holding_a_call(keeper: int) -> bool:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return any(name.read_text() == "admit\n" for name in Path(f"/proc/{keeper}/task").glob("*/comm"))
    return False


def case(cluster: Cluster) -> bool:
    here, there = (Path(cluster.mounts[index], "frame") for index in (1, 2))
    there.write_bytes(b"old")
    program, node = Program(), cluster.processes[1]
    assert program(f"file, copy = os.open('{here}', os.O_RDONLY), os.memfd_create('copy')") is None
    assert program("os.pread(file, 9, 0)") == b"old"
    keeper = int((cluster.disk(1) / "data/keeper").read_text().split()[0])

    node.send_signal(signal.SIGSTOP)
    there.write_bytes(b"newer")
    program.begin("os.pread(copy, os.sendfile(copy, file, 0, 9), 0)")
    assert cluster.wait(lambda: is_holding_a_call(keeper)), "the keeper holds no call"
    if not IS_CONTROL:
        os.kill(keeper, signal.SIGSTOP)
        time.sleep(LATENESS_SECONDS)
    node.send_signal(signal.SIGCONT)
    say("the sendfile gives", copied := program.end())
    os.kill(keeper, signal.SIGCONT)
    return copied != b"newer"


judge(case, 3)
