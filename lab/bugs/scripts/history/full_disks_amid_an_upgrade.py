"""The chair is upgraded, and another machine still runs the last release.

`deletion`: the disks fill, and a file of 3% that snapshots have is deleted. That must make room.
`surplus`: the two oldest snapshots have 15% of the disks, and later ones a scene of 1%.
A job writes nearly all that `df` offers. It must succeed, and the scene must stay.
"""

import os
import sys
from pathlib import Path

from common import run
from history_tools import MIB, give_up, save, scheduled_snapshots, snapshots, verdict
from mounts import attempt, judge, upgrade


def deletion(cluster, mount, percent):
    save(mount / "old", int(3 * percent))
    scheduled_snapshots(cluster, 2)
    if {attempt(save, mount / name, 10_000) for name in ("output", "rest")} != {"ENOSPC"}:
        give_up("the disks have not filled")
    (mount / "old").unlink()
    has_room = cluster.wait(lambda: attempt(save, mount / "scene", int(percent)) != "ENOSPC", 30)
    return verdict(not has_room, "the deletion has made no room", "the deletion has made room")


def surplus(cluster, mount, percent):
    save(mount / "caches", int(15 * percent))
    scheduled_snapshots(cluster, 2)
    (mount / "caches").unlink()
    scheduled_snapshots(cluster, 3)
    save(mount / "scene", int(percent))
    scheduled_snapshots(cluster, 3)
    (mount / "scene").unlink()
    scheduled_snapshots(cluster, 3)
    space = os.statvfs(mount)
    error = attempt(save, mount / "output", int(space.f_bavail * space.f_frsize / MIB - 3 * percent))
    scenes = sum((mount / ".snapshot" / it["name"] / "scene").exists() for it in snapshots(mount))
    found = f"the job {'fails' if error == 'ENOSPC' else 'succeeds'}, and {scenes} snapshots have the scene"
    return verdict(error == "ENOSPC" or not scenes, found, found)


def case(cluster):
    mount = Path(cluster.mounts[1])
    upgrade(cluster, 0)
    cluster.wait(lambda: cluster.is_ok(1)) or give_up("the upgraded node has not caught up")
    cluster.wait(lambda: "led by n1\n" in run("larkfs", "status", mount)[1]) or give_up("another node chairs")
    space = os.statvfs(mount)
    mode = {"deletion": deletion, "surplus": surplus}[sys.argv[1]]
    return mode(cluster, mount, space.f_blocks * space.f_frsize / 100 / MIB)


judge(case, "lnnnl", "--capacity", "128MiB")
