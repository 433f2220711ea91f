#!/usr/bin/env python3
"""Follows the procedures of docs/operations.md for data disks, new images and retiring, on a cluster of the given size.

After each procedure status must come back to `ok`, and every file that was saved before or meanwhile must read right.
A node that stops by itself is started again, as the service would. Needs root.
"""
import sys, tempfile
from common import *

COUNT = int(sys.argv[1])
AT_ONCE = 1 if COUNT < 5 else 2

with tempfile.TemporaryDirectory() as top, Cluster("larkfs", f"{top}/c", COUNT + 1, "--capacity", "128MiB") as cluster:
    members, sums = list(range(COUNT)), {}

    def require(holds, what):
        if not holds:
            say("FAILED:", what, ";", brief(cluster.status(members[0])))
            sys.exit(1)

    def is_well():
        if not all(map(cluster.is_mounted, members)):
            return False
        report = cluster.status(members[0])
        return report["health"] == "ok" and report["nodes_up"] == len(members)

    def check(procedure):
        require(cluster.wait(is_well, 180), f"no `ok` after {procedure}")
        for index in members:
            data, name = random.randbytes(700_000), f"scene {len(sums)}"
            Path(cluster.mounts[index], name).write_bytes(data)
            sums[name] = hashlib.md5(data).hexdigest()
        files = read_back([cluster.mounts[index] for index in reversed(members)], sums, 120)
        require(list(files) == ["right"] and cluster.wait(is_well, 180), f"{procedure}: {files}")
        say(f"{procedure}: {files}")

    def mount_disk(index):
        require(run("mount", "--bind", cluster.home / f"real/{index}", cluster.disk(index))[0] == 0, "mount")
        cluster.volumes.append(cluster.disk(index))

    def larkfs(*words):
        return run("larkfs", *words, cluster.mounts[members[-1]], limit=300)

    cluster.start(0, is_first=True)
    cluster.wait(lambda: cluster.is_mounted(0))
    for index in members[1:]:
        cluster.start(index)
    check("installing")

    machines = members[-AT_ONCE:]
    for index in machines:
        cluster.stop(index)
        (cluster.home / f"real/{index}").mkdir(parents=True)
        require(run("mv", cluster.disk(index) / "data", cluster.home / f"real/{index}")[0] == 0, "mv")
        mount_disk(index)
        cluster.start(index)
        check("giving a machine a data disk")

    for is_stopped_first in True, False:
        cluster.stop(*machines)
        for index in machines:
            require(run("umount", "-l", cluster.disk(index))[0] == 0, "umount")
            cluster.volumes.remove(cluster.disk(index))
            cluster.start(index)
        check("booting without the data disk")
        for index in machines:
            if is_stopped_first:
                cluster.stop(index)
            mount_disk(index)
            require(cluster.wait(lambda: cluster.processes[index].poll() is not None), "the node goes on under the disk")
            cluster.start(index)
        check("mounting the data disk " + ("after a stop" if is_stopped_first else "under the running node"))

    cluster.stop(*members[1:1 + AT_ONCE])
    for index in members[1:1 + AT_ONCE]:
        shutil.rmtree(cluster.disk(index) / "data")
        cluster.start(index)
    check("a new image")

    if COUNT == 3:
        require("add one first" in larkfs("drain", "node-0")[1], "a drain to two machines is not refused")
    members.append(COUNT)
    cluster.start(COUNT)
    check("adding a machine")

    drained = larkfs("drain", "node-0")
    require(drained[0] == 0, drained)
    cluster.stop(members.pop(0))
    forgotten = larkfs("forget", "node-0")
    require(forgotten[0] == 0, forgotten)
    shutil.rmtree(cluster.disk(0) / "data")
    check("retiring the first machine")

    # The redundancy that `ok` stands for must be there, also with empty caches.
    cluster.stop(*members)
    for index in members[AT_ONCE:]:
        cluster.start(index)
    require(cluster.wait(lambda: cluster.is_mounted(members[-1])), "no mount after a restart")
    files = read_back([cluster.mounts[members[-1]]], sums, 120)
    require(list(files) == ["right"], files)
    say(f"with {AT_ONCE} down:", files)
