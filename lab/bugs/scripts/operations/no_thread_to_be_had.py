"""A node has been idle, and can start no thread, as when a job has used up the machine's process ids. A file is saved
there.

Exits 1 if that fails, or ends the node.
"""

import subprocess
import time
from pathlib import Path

from common import Cluster, run, say
from mounts import judge

# A thread for disk work ends after five.
IDLE_SECONDS = 7


def case(cluster: Cluster) -> bool:
    node, scene = cluster.processes[0], Path(cluster.mounts[0], "scene")
    refusal = ["-etrace=clone,clone3", "-einject=clone,clone3:error=EAGAIN"]
    tracer = subprocess.Popen(["strace", "-fqq", "-o/dev/null", *refusal, f"-p{node.pid}"])
    assert cluster.wait(lambda: f"TracerPid:\t{tracer.pid}\n" in Path(f"/proc/{node.pid}/status").read_text())
    time.sleep(IDLE_SECONDS)
    save = subprocess.Popen(["dd", "if=/dev/urandom", f"of={scene}", "bs=1M", "count=8", "conv=fsync"])
    cluster.wait(lambda: (save.poll(), node.poll()) != (None, None))
    say(f"the save gives {save.poll()}, and the node {node.poll()}")
    tracer.terminate(), tracer.wait()
    return (save.poll(), node.poll()) != (0, None) or run("cmp", scene, f"{cluster.mounts[1]}/scene")[0] != 0


judge(case, 3)
