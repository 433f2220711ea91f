"""XFS allocates ahead of a file that grows by writes at its end. A node must keep within its capacity all the same."""

import shutil
import sys
import tempfile

from common import Cluster, run, say
from history_tools import give_up, save
from mounts import attempt

CAPACITY_MIB = 160


def case(cluster):
    cluster.up()
    largest = 0
    for number in range(CAPACITY_MIB):
        outcome = attempt(save, f"{cluster.mounts[0]}/{number}", 8)
        sizes = [int(run("du", "-sm", cluster.disk(it) / "data")[1].split()[-2]) for it in range(3)]
        largest = max(largest, *sizes)
        if outcome == "ENOSPC":
            say(f"the largest data directory has taken {largest} MiB of {CAPACITY_MIB}")
            return largest > CAPACITY_MIB
    return give_up("the cluster was never full")


shutil.which("mkfs.xfs") or give_up("mkfs.xfs is missing")
with (
    tempfile.TemporaryDirectory() as home,
    Cluster(
        "larkfs", f"{home}/c", 3, "--capacity", f"{CAPACITY_MIB}MiB", volume="1G", mkfs=["mkfs.xfs", "-q", "-f"]
    ) as nodes,
):
    status = int(case(nodes))
sys.exit(status)
