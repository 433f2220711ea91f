"""N973: a node has an `RLIMIT_RTTIME` of zero, and a program writes in small calls.

Exits 1 if the node is killed. With `control` it has no limit.
"""

import os
import resource
import subprocess

from common import say
from load import judge
from mounts import IS_CONTROL

WRITING_SECONDS = 6


def case(cluster):
    node = cluster.processes[0]
    os.setpriority(os.PRIO_PROCESS, 0, 0)
    if not IS_CONTROL:
        resource.prlimit(node.pid, resource.RLIMIT_RTTIME, (0, 0))
    save = ["dd", "if=/dev/zero", f"of={cluster.mounts[0]}/f", "bs=64", "count=1G", "status=none"]
    writer = subprocess.Popen(save)
    cluster.wait(lambda: node.poll() is not None, WRITING_SECONDS)
    writer.kill()
    say("the node's exit status:", node.poll())
    return node.poll() is not None


judge(case, 3)
