"""A job fills the disks, and something ordinary is then done about it. The snapshots from before the job must stay,
since all that they have is within the history's reserve.

`restore`: a small file is restored, and the nightly backup runs. `reboot`: a store is away for a while.
`small`: the history has only a small file. `old`: a file that every snapshot has is deleted, and its room is used.
`job`: the job's output is removed bit by bit, the chair's node restarts, and the room is used again.
With `mixed`, one node that is not the chair runs the last release.
"""

import errno
import os
import sys
import time
from pathlib import Path

from history_tools import MIB, give_up, lark, save, scheduled_snapshots, snapshots, verdict
from mounts import judge, restart, upgrade

MODE, IS_MIXED = sys.argv[1], "mixed" in sys.argv
SCENE_SHARE = {"restore": 0.02, "reboot": 0.046, "small": 0.0, "old": 0.005, "job": 0.02}[MODE]


def size_of(mount):
    return (it := os.statvfs(mount)).f_blocks * it.f_frsize


def is_saved(path, mebibytes):
    try:
        save(path, mebibytes)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return False
    return True


def run_job(cluster, mount):
    """Snapshots are taken while it runs, and so have most of its frames."""
    frames = []
    while is_saved(frame := mount / f"frame-{len(frames)}", size_of(mount) // MIB // 25):
        frames.append(frame)
        if MODE == "job" and len(frames) in (8, 14, 19):
            scheduled_snapshots(cluster, 1)
    return frames


def chair_of(cluster):
    chair = cluster.status()["council_leader"]
    return next((it for it in range(5) if cluster.status(it)["node"] == chair), None)


def case(cluster):
    mount = Path(cluster.mounts[0])
    if IS_MIXED:
        upgrade(cluster, 0)
        cluster.wait(cluster.is_ok) or give_up("the upgraded node has not caught up")
        chair_of(cluster) != 4 or give_up("the old node is the chair")
    if MODE == "restore":
        (mount / "notes").write_bytes(os.urandom(20_000))
        lark("backup", cluster.home / "backups", mount)[0] == 0 or give_up("no first backup")
    if MODE == "old":
        save(mount / "old", size_of(mount) // MIB * 4 // 100)
    scene = os.urandom(int(size_of(mount) * SCENE_SHARE) or 2000)
    (mount / "scene").write_bytes(scene)
    earlier = scheduled_snapshots(cluster, 1)
    (mount / "scene").unlink()
    (mount / "notes").unlink(missing_ok=True)
    scheduled_snapshots(cluster, 1)
    frames = run_job(cluster, mount)

    def is_lost():
        return earlier not in [it["name"] for it in snapshots(mount)]

    # Nothing marks the moment after which the chair will not drop it, so each mode watches for as long as it once took.
    watch_seconds = 4
    if MODE == "restore":
        lark("backup", cluster.home / "backups", mount)[0] == 0 or give_up("no second backup")
        if not is_lost():
            lark("restore", "--from", earlier, mount / "notes")[0] == 0 or give_up("no restore")
        watch_seconds = 13
    elif MODE == "reboot":
        cluster.stop(4)
        watch_seconds = 8
    elif MODE == "old":
        (mount / "old").unlink()
        if not is_saved(mount / "new", size_of(mount) // MIB * 2 // 100):
            return verdict(True, "the deletion has made no room", "")
    elif MODE == "job":
        for frame in frames[8:]:
            frame.unlink()
            time.sleep(0.3)
        if not IS_MIXED:
            restart(cluster, chair_of(cluster) or 0)
        if not is_saved(mount / "new", size_of(mount) // MIB * 45 // 100):
            return verdict(True, "the job's output has not made way", "")
    is_bug = cluster.wait(is_lost, watch_seconds) or (mount / ".snapshot" / earlier / "scene").read_bytes() != scene
    return verdict(is_bug, "the deleted scene is gone from the history", "the history has the deleted scene")


judge(case, "lnnnl" if IS_MIXED else 5, "--capacity", "128MiB")
