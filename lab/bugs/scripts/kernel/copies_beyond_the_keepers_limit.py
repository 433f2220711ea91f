"""More calls of `sendfile` wait for a paused node than its keeper has descriptors at first. None may fail."""

import os
import resource
import signal
from pathlib import Path

from common import Cluster, say
from mounts import Program, judge

SOFT_LIMIT, COPIES = 40, 60
COPY = f"""
from concurrent.futures import ThreadPoolExecutor
sink = os.open(os.devnull, os.O_WRONLY)
copies = [ThreadPoolExecutor().submit(os.sendfile, sink, file, 0, 9) for _ in range({COPIES})]
"""


def case(cluster: Cluster) -> bool:
    here, there = (Path(cluster.mounts[index], "frame") for index in (1, 2))
    there.write_bytes(b"old")
    program, node = Program(), cluster.processes[1]
    assert program(f"os.pread(file := os.open('{here}', os.O_RDONLY), 9, 0)") == b"old", "the file cannot be read"
    keeper = int((cluster.disk(1) / "data/keeper").read_text().split()[0])
    resource.prlimit(keeper, resource.RLIMIT_NOFILE, (SOFT_LIMIT, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))

    node.send_signal(signal.SIGSTOP)
    # This returns only once the paused node's lease has ended.
    there.write_bytes(b"newer")
    program(COPY)
    is_decided = cluster.wait(
        lambda: len(os.listdir(f"/proc/{keeper}/fd")) > COPIES or program("any(it.done() for it in copies)")
    )
    node.send_signal(signal.SIGCONT)
    assert is_decided, "the keeper holds too few calls"
    say("the calls give", outcomes := program("{str(it.exception() or it.result()) for it in copies}"))
    return outcomes != {"5"}


judge(case, 3)
