"""`larkfs drain` says "holds nothing" of a node that still has the last copies of saved data, and `forget` agrees.

Two disks lose their fragments while a third machine is off, and is given up on. That machine returns, so nothing is
lost. The operator then retires it as the guide says: drain, stop, forget. Needs root.
"""
import sys
import tempfile
from common import *

LAST = 7


def duties(cluster):
    nodes = json.loads(run("larkfs", "nodes", "--json", cluster.mounts[0])[1])
    return next(it["slots"] + it["shard_replicas"] for it in nodes if it["name"] == f"node-{LAST}")


def main(cluster):
    cluster.up()
    sums = fill(cluster.mounts[:4], 8, 4 << 20)
    time.sleep(3)
    if not cluster.wait(cluster.is_ok):
        return not_set_up()
    cluster.stop(LAST, 5, 6)
    for index in (5, 6):
        os.truncate(cluster.disk(index) / "data/fragments", 0)
        cluster.start(index)
    if not cluster.wait(lambda: duties(cluster) == 0 and cluster.status()["health"] == "unavailable", 60):
        say("could not set the case up:", brief(cluster.status()))
        return 2
    say("with the machine off:", cluster.status()["concerns"])

    # The cap stands in for a disk of real size, whose fragments take minutes to hand in.
    cluster.start(LAST, options=["--background-rate", "1MiB"])
    began = time.time()
    while (drained := run("larkfs", "drain", f"node-{LAST}", cluster.mounts[0], limit=100))[0] != 0:
        if time.time() - began > 100:
            say("the drain does not end, or is refused:", drained[1])
            return 0 if drained[0] is None or "not serving" not in drained[1] else 2
    say("drain:", drained[1])
    say("status:", brief(cluster.status()))
    cluster.stop(LAST)
    forgotten = run("larkfs", "forget", f"node-{LAST}", cluster.mounts[0])
    say("forget:", forgotten[1])
    if forgotten[0] == 0:
        shutil.rmtree(cluster.disk(LAST) / "data")

    outcomes = read_back(cluster.mounts[4:7], sums, 30)
    say("status:", brief(cluster.status()))
    say("files:", outcomes)
    return 0 if list(outcomes) == ["right"] else 1


with tempfile.TemporaryDirectory() as home:
    with Cluster("larkfs", f"{home}/cluster", LAST + 1, "--capacity", "256MiB", "--lost-after", "5") as cluster:
        code = main(cluster)
sys.exit(code)
