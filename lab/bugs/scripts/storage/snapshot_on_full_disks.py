"""No snapshot may be scheduled on full disks, also when the whole cluster starts."""

import json
import os
import time

from common import run
from mounts import judge


def snapshots(mount):
    listed = json.loads(run("larkfs", "snapshot", "list", "--json", mount)[1])
    return {it["name"] for it in (listed if isinstance(listed, list) else listed["snapshots"])}


def case(cluster):
    mount, nodes = cluster.mounts[0], range(cluster.count)
    run("larkfs", "snapshot", "schedule", "400x1s", mount)
    run("dd", "if=/dev/urandom", f"of={mount}/scene", "bs=1M", "count=2")
    earlier = snapshots(mount)
    assert cluster.wait(lambda: snapshots(mount) - earlier), "no snapshot has the scene"
    os.unlink(f"{mount}/scene")
    run("dd", "if=/dev/urandom", f"of={mount}/output", "bs=1M")
    assert cluster.wait(lambda: cluster.status()["health"] == "full"), "the cluster has not become full"
    before = None
    while before != (before := snapshots(mount)):
        time.sleep(3)
    run("larkfs", "stop", "--all", mount)
    [cluster.processes[it].wait() for it in nodes], [cluster.start(it) for it in nodes]
    assert cluster.wait(lambda: all(map(cluster.is_mounted, nodes))), "the cluster has not started again"
    new = cluster.wait(lambda: snapshots(mount) - before, 5)
    print("new snapshots:", new)
    return bool(new)


judge(case, 5, "--capacity", "64MiB")
