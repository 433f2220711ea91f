"""The disks are full, and the history has 4%. Root pins the snapshot that has it. A newer file of 3% is then deleted.

Exits 1 if a save of 1% still gets ENOSPC 20 s later. With `control`, nothing is pinned.
"""

import os
import time
from pathlib import Path

from history_tools import IS_CONTROL, MIB, give_up, lark, save, scheduled_snapshots, verdict
from mounts import attempt, judge


def case(cluster):
    mount = Path(cluster.mounts[0])
    space = os.statvfs(mount)
    percent = space.f_blocks * space.f_frsize / 100 / MIB
    save(mount / "mistake", int(4 * percent))
    snapshot = scheduled_snapshots(cluster, 2)
    (mount / "mistake").unlink()
    time.sleep(3)
    save(mount / "junk", int(3 * percent))
    scheduled_snapshots(cluster, 2)
    if {attempt(save, mount / name, 10_000) for name in ("output", "rest")} != {"ENOSPC"}:
        give_up("the disks have not filled")
    if not IS_CONTROL:
        lark("snapshot", "pin", snapshot, mount)
    time.sleep(5)
    (mount / "junk").unlink()
    has_room = cluster.wait(lambda: attempt(save, mount / "scene", int(percent)) != "ENOSPC", 20)
    return verdict(not has_room, "the deletion has made no room", "the deletion has made room")


judge(case, 5, "--capacity", "128MiB")
