"""A node is paused, and its keeper has no memory for further threads. Each `sendfile` must wait all the same."""

import os
import resource
import signal
from pathlib import Path

from common import Cluster, say
from mounts import Program, judge

# The C library keeps the stacks of up to 20 threads that have ended.
SENDERS, SPARE_BYTES = 32, 1 << 20


def case(cluster: Cluster) -> bool:
    here, there = (Path(cluster.mounts[index], "frame") for index in (1, 2))
    there.write_bytes(b"old")
    senders, node = [Program() for _ in range(SENDERS)], cluster.processes[1]
    for sender in senders:
        sender(f"file, copy = os.open('{here}', os.O_RDONLY), os.memfd_create('copy')")
    keeper = int((cluster.disk(1) / "data/keeper").read_text().split()[0])

    node.send_signal(signal.SIGSTOP)
    there.write_bytes(b"newer")
    used = int(Path(f"/proc/{keeper}/statm").read_text().split()[0]) * os.sysconf("SC_PAGE_SIZE")
    resource.prlimit(keeper, resource.RLIMIT_AS, (used + SPARE_BYTES, resource.RLIM_INFINITY))
    for sender in senders:
        sender.begin("os.pread(copy, os.sendfile(copy, file, 0, 9), 0)")
    early = [it.end(0.02) for it in senders]
    node.send_signal(signal.SIGCONT)
    sent = {it.end() if answer == "waits" else answer for it, answer in zip(senders, early, strict=True)}
    say("the calls give", sent)
    return sent != {b"newer"}


judge(case, 3)
