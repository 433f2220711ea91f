#!/usr/bin/env python3
"""Two machines of three get empty disks in turn, and then go back to their old ones together. That takes most of the council away.

Exit 1 unless a second node on each disk that was taken out brings back the council, and what was saved meanwhile. Needs root.
"""
from common import *

SWAPPED, SPARES = (1, 2), (3, 4)

with tempfile.TemporaryDirectory() as top, Cluster("larkfs", f"{top}/c", 5, "--capacity", "256MiB") as cluster:
    data = [cluster.disk(index) / "data" for index in range(5)]

    def require(condition, what):
        if not cluster.wait(condition, 120):
            say("FAILED:", what, ";", brief(cluster.status()))
            sys.exit(1)

    def is_well(count):
        report = cluster.status()
        return report["health"] == "ok" and report["nodes_up"] == count and all(map(cluster.is_mounted, range(count)))

    cluster.start(0, is_first=True)
    require(lambda: cluster.is_mounted(0), "founding")
    each(cluster.start, SWAPPED)
    require(lambda: is_well(3), "installing")
    for index in SWAPPED:
        cluster.stop(index)
        data[index].rename(cluster.disk(index) / "old")
        cluster.start(index)
        require(lambda: is_well(3) and cluster.status(index)["node"] in cluster.status()["council"], "an empty disk")
    sums = fill(cluster.mounts[:3], 2, 1 << 20)
    require(lambda: is_well(3), "saving")

    cluster.stop(*SWAPPED)
    for index, spare in zip(SWAPPED, SPARES):
        data[index].rename(data[spare])
        (cluster.disk(index) / "old").rename(data[index])
        cluster.start(index)
    require(lambda: cluster.status()["health"] == "isolated", "going back")
    each(cluster.start, SPARES)
    require(lambda: is_well(5), "the second nodes")
    files = read_back(cluster.mounts, sums, 120)
    say(files)
sys.exit(list(files) != ["right"])
