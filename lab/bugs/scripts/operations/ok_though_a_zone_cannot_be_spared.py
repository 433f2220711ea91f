"""Six zones, each of one large and two small stores, are put up in three steps. Status says `ok`, and yet files hang without one zone.

One small disk is 1 MiB larger than the rest. With `exact` it is not, and status stays `degraded`. With `control`, all disks are large.
"""  # noqa: E501

import collections
import json
import os
import sys
import tempfile
import time

from common import Cluster, brief, each, fill, not_set_up, read_back, run, say

LARGE = int(os.environ.get("LARGE_MIB", 1024))  # noqa: PLW1508
SMALL = LARGE if "control" in sys.argv else 128


class Zoned(Cluster):
    def start(self, index, **more):
        size = (SMALL if index % 3 else LARGE) + (index == 17 and "exact" not in sys.argv)
        super().start(index, options=["--zone", f"z{index // 3}", "--capacity", f"{size}MiB"], **more)


def case(cluster):
    mount, ask = cluster.mounts[0], lambda *words: json.loads(run("larkfs", *words, "--json")[1])
    cluster.start(0, is_first=True), cluster.wait(lambda: cluster.is_mounted(0))
    for count in 9, 15, 18:
        for index in range(len(cluster.processes), count):
            cluster.start(index)
        if not cluster.wait(lambda: all(map(cluster.is_mounted, range(count))) and cluster.is_ok(), 40):  # noqa: B023
            say(said := brief(cluster.status()))
            return 1 if count == 18 and "in one zone" in said else 2
    sums = fill(cluster.mounts, 2, 1 << 20)
    if not cluster.wait(cluster.is_ok):
        return not_set_up()
    zones, harmed = {f"n{it['id']}": int(it["zone"][1:]) for it in ask("nodes", mount)}, collections.Counter({5: 0})
    for place in each(lambda path: ask("where", f"{mount}/{path}"), sums):
        for stripe in place["stripes"]:
            harmed.update(
                zone for zone, count in collections.Counter(map(zones.get, stripe["nodes"])).items() if count > 2
            )
    zone = harmed.most_common(1)[0][0]
    say(brief(cluster.status()), "stripes with over two fragments in a zone:", dict(harmed))
    for index in range(3 * zone, 3 * zone + 3):
        cluster.processes[index].kill()
    time.sleep(3)
    survivor = (3 * zone + 3) % 18
    outcomes = read_back([cluster.mounts[survivor]], sums, 10, 36)
    say(f"without z{zone}:", outcomes, brief(cluster.status(survivor)))
    return set(outcomes) != {"right"}


with tempfile.TemporaryDirectory() as home, Zoned("larkfs", f"{home}/c", 18) as cluster:
    status = int(case(cluster))
sys.exit(status)
