"""After a power cut (with `planned`, after `stop --all`) ten machines boot two seconds apart. `df` shows 52%, and the
rest of the disks is garbage that the cleaner has not needed yet. The council drops every scheduled snapshot. With
`control`, nothing restarts."""

import ctypes
import json
import os
import sys
import time
from pathlib import Path

from common import brief, judge, not_set_up, run, say

KIB, MIB, PUNCH = 1 << 10, 1 << 20, 3
fallocate = ctypes.CDLL(None).fallocate
fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]


def case(cluster):
    mount = cluster.mounts[0]

    def listed(it):
        return it["snapshots"] if isinstance(it, dict) else it

    def names():
        return [it["name"] for it in listed(json.loads(run("larkfs", "snapshot", "list", "--json", mount)[1]))]

    run("larkfs", "snapshot", "schedule", "off", mount), run("larkfs", "snapshot", "drop", "--all", mount)
    time.sleep(3)
    size = int((it := os.statvfs(mount)).f_blocks * it.f_frsize * 0.94) // MIB
    os.mkdir(f"{cluster.mounts[-1]}/work")
    # As after months of use: 44% of every segment is dead.
    with open(f"{mount}/work/pack", "wb", 0) as file:
        file.writelines(os.urandom(MIB) for _ in range(size))
        os.fsync(file.fileno())
        for at in range(size):
            assert fallocate(file.fileno(), PUNCH, at * MIB, 448 * KIB) == 0
    where = run("larkfs", "where", "--json", f"{mount}/work/pack")[1]
    manager = int(json.dumps(json.loads(where)["manager"]).split("node-")[1].split()[0])
    mount = cluster.mounts[manager - 1]
    time.sleep(4)
    scene = os.urandom(100 * KIB)
    Path(mount, "scene").write_bytes(scene)
    run("larkfs", "snapshot", "schedule", "400x1s", mount)
    if not cluster.wait(lambda: len(names()) >= 8, 20):
        say("no snapshots are taken")
        return 2
    os.unlink(f"{mount}/scene")
    before = names()
    say(
        "before:",
        len(before),
        "snapshots; df",
        run("df", "--output=pcent", mount)[1].split()[-1],
        "; status",
        brief(cluster.status(manager - 1)),
    )
    if "control" not in sys.argv:
        if "planned" in sys.argv:
            say("stop --all gives", run("larkfs", "stop", "--all", mount)[0])
            cluster.wait(lambda: all(it.poll() is not None for it in cluster.processes.values()), 20)
        [it.kill() for it in cluster.processes.values()], [it.wait() for it in cluster.processes.values()]
        for index in range(cluster.count):
            cluster.start(index), time.sleep(2)
    if not cluster.wait(lambda: all(map(cluster.is_mounted, range(cluster.count))) and cluster.is_ok(), 40):
        return not_set_up()
    time.sleep(5)
    gone = set(before) - set(names())
    say(
        "after:",
        len(gone),
        "of them are gone; df",
        run("df", "--output=pcent", mount)[1].split()[-1],
        "; status",
        brief(cluster.status()),
    )
    say(
        *[
            line
            for log in cluster.home.glob("*.log")
            for line in log.read_text().splitlines()
            if "dropping the oldest" in line
        ][:2]
    )
    status, said = run("larkfs", "restore", f"{mount}/scene")
    say("restore of the deleted file gives", status, said.splitlines()[0])
    is_broken = bool(gone) or status != 0 or Path(mount, "scene").read_bytes() != scene
    say("BROKEN: history was dropped, on disks that are half empty" if is_broken else "held")
    return is_broken


judge(case, 10, "--capacity", "192MiB")
