"""Another program fills a node's btrfs disk, and also takes all that the node gives up of its ballast. The node must
start again, and serve. With `snapshot`, btrfs has a snapshot of its files, and so has to copy what is overwritten."""

import os
import random
import sys
from pathlib import Path

from common import run
from fleet import judge
from volumes import fill


def case(c):
    c.boot(range(3))
    scene, disk = random.randbytes(4 << 20), c.disk(1)
    Path(c.mounts[0], "scene").write_bytes(scene)
    c.stop(1)
    os.truncate(disk / "data/ballast", 1), os.truncate(disk / "data/ballast", 0)
    if "snapshot" in sys.argv:
        assert run("btrfs", "subvolume", "snapshot", disk, disk / "snapshot")[0] == 0
    # btrfs reuses what has been freed only after a commit, and keeps some room from `fallocate`.
    for _ in range(3):
        run("sync", "-f", disk), fill(disk)
        run("dd", "if=/dev/zero", f"of={disk}/more", "bs=4k", "oflag=append", "conv=notrunc")
    c.start(1)
    assert c.wait(lambda: c.processes[1].poll() is not None or c.is_mounted(1), 90)
    return c.processes[1].poll() is not None or Path(c.mounts[1], "scene").read_bytes() != scene


judge(case, 3, "--capacity", "64MiB", volume="160M", mkfs=["mkfs.btrfs", "-q"])
