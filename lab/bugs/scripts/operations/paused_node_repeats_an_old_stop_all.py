"""One node is paused during `larkfs stop --all`. The others are started again and work. When it wakes, they must go
on running. With `control`, it is paused only after the restart. With `early`, it is paused 15 s before the command,
and is already counted as down."""

import signal
import sys
import time
from pathlib import Path

from common import brief, judge, not_set_up, run, say

OTHERS, SLEEPER = range(4), 4


def case(cluster):
    Path(cluster.mounts[SLEEPER], "scene").write_bytes(b"saved")
    if "control" not in sys.argv:
        cluster.processes[SLEEPER].send_signal(signal.SIGSTOP)
        time.sleep(15 if "early" in sys.argv else 0)
    say("stop --all gave", run("larkfs", "stop", "--all", cluster.mounts[0]))
    stopped = [*OTHERS, SLEEPER] if "control" in sys.argv else OTHERS
    say("the nodes ended with", [cluster.processes[it].wait() for it in stopped])
    [cluster.start(it) for it in stopped]
    if not cluster.wait(lambda: all(map(cluster.is_mounted, stopped))):
        return not_set_up()
    cluster.processes[SLEEPER].send_signal(signal.SIGSTOP)
    time.sleep(20)
    Path(cluster.mounts[0], "later").write_bytes(b"saved")
    say("the cluster works again:", brief(cluster.status()))
    cluster.processes[SLEEPER].send_signal(signal.SIGCONT)
    say("the paused node wakes")

    def fates():
        return [cluster.processes[it].poll() for it in OTHERS]

    cluster.wait(lambda: None not in fates(), 70)
    is_broken = any(it is not None for it in fates())
    say(f"BROKEN: nobody asked for it, but the other nodes have stopped, with {fates()}" if is_broken else "held")
    return is_broken


judge(case, 5, "--capacity", "128MiB")
