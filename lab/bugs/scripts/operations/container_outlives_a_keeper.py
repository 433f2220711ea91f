"""A container has the mount bound into it as `rslave`. The node is stopped, its keeper is killed, and the node starts.
That happens twice. With `late`, it has also happened before the container starts.

Exits 1 if the container cannot read a file once the host can, or if dead mounts pile up.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

from common import Cluster, run
from history_tools import give_up, verdict
from mounts import judge


def case(cluster: Cluster) -> bool:
    mount, inside = Path(cluster.mounts[2]), cluster.home.parent / "inside"
    inside.mkdir()
    (mount / "f").write_text("scene")

    def count_mounts() -> int:
        return Path("/proc/self/mounts").read_text().count(f" {mount} ")

    def replace_keeper() -> None:
        keeper = int((cluster.disk(2) / "data/keeper").read_text().split()[0])
        cluster.stop(2)
        os.kill(keeper, signal.SIGKILL)
        cluster.start(2)
        cluster.wait(lambda: run("cat", mount / "f")[0] == 0) or give_up("it did not mount again")

    if "late" in sys.argv:
        replace_keeper()
    script = f"mount --bind {mount} {inside} && cat {inside}/f && echo && read go && cat {inside}/f 2>&1"
    words = ["unshare", "--mount", "--propagation", "slave", "sh", "-c", script]
    container = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    container.stdout.readline() == "scene\n" or give_up("the container has no mount")
    replace_keeper()
    mounts = count_mounts()
    replace_keeper()
    seen = container.communicate("\n")[0]
    found = f"the container gets {seen!r}, and {mounts} mounts have become {count_mounts()}"
    return verdict(seen != "scene" or count_mounts() > mounts, found, found)


# As under systemd. The case has its own namespace.
run("mount", "--make-rshared", "/")
judge(case, 3)
