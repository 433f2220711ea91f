"""N696: twenty machines save and read scenes over busy links of uneven speed, with no fault.

It shows if status says `degraded` for missing fragments in a tenth of its answers, with every node up.
With `control` the links have no limits.
"""

import os
import random
import time
from pathlib import Path

from common import brief, say
from load import judge, must_run, require, spawn
from mounts import IS_CONTROL

NODES, MBITS, SCENE = 20, [20, 60, 100, 200], random.randbytes(10 << 20)
IS_TCP = "match ip protocol 6 0xff"


def artist(mounts, index):
    scene = f"{mounts[index]}/{index}/scene"
    for _ in range(8):
        time.sleep(random.expovariate(2))
        Path(f"{scene}.tmp").write_bytes(SCENE), os.rename(f"{scene}.tmp", scene)
        for _ in range(2):
            Path(random.choice(mounts), str(int(NODES ** random.random()) - 1), "scene").read_bytes()


def limit_each_link(cluster):
    lines = ["qdisc add dev lo root handle 1: htb"]
    for node in range(1, NODES + 1):
        lines += [
            f"class add dev lo parent 1: classid 1:{node} htb rate {MBITS[node % len(MBITS)]}mbit quantum 66000",
            f"qdisc add dev lo parent 1:{node} bfifo limit 1000000",
            f"filter add dev lo protocol ip u32 {IS_TCP} match ip dst {cluster.net}.{node} flowid 1:{node}",
        ]
    must_run("ip", "link", "set", "lo", "mtu", "9000"), must_run("tc", "-b", "-", input="\n".join(lines) + "\n")


def case(cluster):
    for index, mount in enumerate(cluster.mounts):
        os.mkdir(f"{mount}/{index}"), Path(mount, str(index), "scene").write_bytes(SCENE[: 1 << 20])
    if not IS_CONTROL:
        limit_each_link(cluster)
    require(cluster.wait(cluster.is_ok, 20), "the cluster is not healthy before the load")
    artists, reports, end = [spawn(artist, cluster.mounts, index) for index in range(NODES)], [], time.monotonic() + 40
    while time.monotonic() < end and any(it.is_alive() for it in artists):
        reports.append(cluster.status()), time.sleep(0.3)
    alarms = sum(it["health"] == "degraded" and it["nodes_up"] == NODES and "fragments" in brief(it) for it in reports)
    say(f"status said `degraded` in {alarms} of {len(reports)} answers")
    return alarms > len(reports) / 10


judge(case, NODES, "--capacity", "500MiB")
