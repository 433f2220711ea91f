#!/usr/bin/env python3
"""Follows docs/operations.md for new images on every machine, clones, a disk that is carried to another machine, a machine
that is dead for good, and a power cut, on a cluster of the given size.

After each procedure status must come back to `ok`, and every file that was saved before must read right. Needs root.
"""
from common import *

COUNT = int(sys.argv[1])
AT_ONCE = 1 if COUNT < 5 else 2
NOT_AT_HOME = 78

with tempfile.TemporaryDirectory() as top, Cluster("larkfs", f"{top}/c", COUNT + 2, "--capacity", "128MiB") as cluster:
    members, sums = list(range(COUNT)), {}
    data = [cluster.disk(index) / "data" for index in range(COUNT + 2)]

    def require(holds, what):
        if not holds:
            say("FAILED:", what, ";", cluster.status(members[0]))
            sys.exit(1)

    def is_well():
        if not all(map(cluster.is_mounted, members)):
            return False
        report = cluster.status(members[0])
        return report["health"] == "ok" and report["nodes_up"] == len(members)

    def check(procedure):
        require(cluster.wait(is_well, 180), f"no `ok` after {procedure}")
        contents, name = random.randbytes(700_000), f"scene {len(sums)}"
        Path(cluster.mounts[members[0]], name).write_bytes(contents)
        sums[name] = hashlib.md5(contents).hexdigest()
        files = read_back([cluster.mounts[index] for index in reversed(members)], sums, 120)
        require(list(files) == ["right"] and cluster.wait(is_well, 180), f"{procedure}: {files}")
        say(f"{procedure}: {files}")

    def cut_power(*machines):
        for index in machines:
            cluster.processes[index].kill()
            cluster.processes[index].wait()

    cluster.start(0, is_first=True)
    cluster.wait(lambda: cluster.is_mounted(0))
    each(cluster.start, members[1:])
    check("installing")

    for first in range(0, COUNT, AT_ONCE):
        machines = members[first:first + AT_ONCE]
        cluster.stop(*machines)
        for index in machines:
            shutil.rmtree(data[index])
            cluster.start(index)
        check(f"new images on {machines}")

    old, new = members[-1], COUNT
    cluster.stop(old)
    require(run("cp", "-a", data[old], data[new])[0] == 0, "cp")
    cluster.start(new)
    require(cluster.processes[new].wait(60) == NOT_AT_HOME, "a clone is not refused")
    shutil.rmtree(data[old])
    (data[new] / "machine").unlink()
    cluster.start(new)
    members[-1] = new
    check("carrying a disk to another machine")

    members.append(COUNT + 1)
    cluster.start(COUNT + 1)
    check("adding a machine")
    cut_power(members.pop(0))
    forget = lambda: run("larkfs", "forget", "node-0", cluster.mounts[members[0]], limit=120)
    require(cluster.wait(lambda: cluster.status(members[0])["nodes_up"] == len(members)), "the death is not noticed")
    require(cluster.wait(lambda: forget()[0] == 0, 120), "forget")
    check("forgetting a dead machine")

    cut_power(*members)
    each(cluster.start, reversed(members))
    check("a power cut")
