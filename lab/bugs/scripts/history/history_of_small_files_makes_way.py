"""A job's small files take 40% of the disks, and are deleted after a snapshot has seen them. Large files follow.

Exits 1 if those get ENOSPC at under 80% of `df`'s size, while only scheduled snapshots hold the rest.
With `control`, the snapshots are dropped by hand.
"""

import os
import shutil
import time
from pathlib import Path

from common import each, run, say
from history_tools import IS_CONTROL, MIB, lark, save, scheduled_snapshots, snapshots, verdict
from mounts import attempt, judge


def case(cluster):
    def free_share():
        space = os.statvfs(mount)
        return space.f_bavail / space.f_blocks

    def write_small_files(job):
        (directory := Path(cluster.mounts[job % cluster.count], f"job{job}")).mkdir()
        for number in range(100_000):
            (directory / str(number)).write_bytes(os.urandom(4000))
            if number % 50 == 0 and free_share() < 0.6:
                return directory

    def fill():
        for number in range(1000):
            if not (mount / f"scene{number}").exists() and attempt(save, mount / f"scene{number}", 4) == "ENOSPC":
                (mount / f"scene{number}").unlink(missing_ok=True)
                return 4 * number * MIB / size

    mount = Path(cluster.mounts[0])
    space = os.statvfs(mount)
    size = space.f_blocks * space.f_frsize
    directories = each(write_small_files, range(12))
    say(sum(len(os.listdir(it)) for it in directories), "small files")
    scheduled_snapshots(cluster, 2)
    each(shutil.rmtree, directories)
    if IS_CONTROL:
        lark("snapshot", "drop", "--all", mount)
    say(f"they are deleted; {free_share():.0%} is free")
    end = time.time() + 30
    while (share := fill()) < 0.8 and time.time() < end:
        time.sleep(3)
    say(run("larkfs", "status", mount)[1])
    found = f"ENOSPC with files of {share:.0%} of the size, and {len(snapshots(mount))} snapshots"
    return verdict(share < 0.8, found, found)


judge(case, 3, "--capacity", "160MiB")
