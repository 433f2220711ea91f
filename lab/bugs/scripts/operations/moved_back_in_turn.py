"""All machines are put back to Monday for a moment, to fetch a file. Their own directories are then moved back one machine at a time. Needs root.

    moved_back_in_turn.py NODES [renamed|together] [hasty]

The directories are parked on another file system, as `mv` does it. With `renamed` they stay on their own, and with `together` all
nodes are stopped before any is moved back. With `hasty` nobody waits for a node to mount before going on to the next.
Nodes whose logs say that they wait to be restarted are restarted at the end, and no directory is touched for that.
Exits 1 if files that were saved since Monday are gone, 0 if all can be read, 2 if the case could not be set up.
"""
import sys
from common import *

EVERYONE = range(int(sys.argv[1]))


def case(cluster):
    data = lambda index: cluster.disk(index) / "data"
    is_whole = lambda: all(map(cluster.is_mounted, EVERYONE)) and cluster.is_ok()
    (park := cluster.home / "park").mkdir()
    if "renamed" not in sys.argv:
        run("mount", "-t", "tmpfs", "park", park)
        cluster.volumes.append(park)

    def while_all_are_stopped(action):
        cluster.stop(*EVERYONE)
        each(action, EVERYONE)
        each(cluster.start, EVERYONE)
        return cluster.wait(is_whole)

    def restore(index):
        assert run("mv", data(index), park / str(index))[0] == 0
        assert run("cp", "-a", cluster.disk(index) / "monday", data(index))[0] == 0

    def move_back(index):
        shutil.rmtree(data(index))
        assert run("mv", park / str(index), data(index))[0] == 0

    if not while_all_are_stopped(lambda index: run("cp", "-a", data(index), cluster.disk(index) / "monday")):
        return not_set_up()
    sums = fill(cluster.mounts, 8, 1 << 20)
    if not cluster.wait(is_whole) or not while_all_are_stopped(restore):
        return not_set_up()
    if "together" in sys.argv:
        while_all_are_stopped(move_back)
    else:
        for index in EVERYONE:
            cluster.stop(index)
            move_back(index)
            cluster.start(index)
            time.sleep(1) if "hasty" in sys.argv else cluster.wait(is_whole, 10)
    says_it_waits = lambda index: "waits until it is restarted" in (cluster.home / f"{index}.log").read_text()
    cluster.wait(lambda: all(cluster.is_mounted(index) or says_it_waits(index) for index in EVERYONE), 10)
    say("waiting:", waiting := [index for index in EVERYONE if says_it_waits(index)])
    cluster.stop(*waiting)
    each(cluster.start, waiting)
    cluster.wait(is_whole)
    say(files := read_back(cluster.mounts[:1], sums, 15), brief(cluster.status()))
    if set(files) != {"right"}:
        time.sleep(20)
        say(run("sh", "-c", f"du -sk {cluster.home}/disk/*/data/fragments {cluster.home}/disk/0/data/*.db")[1])
        say(run("larkfs", "accept-loss", data(0)))
    return set(files) != {"right"}


judge(case, len(EVERYONE), "--capacity", "128MiB")
