"""A held frame has 9,300 names, and is backed up to ext4 seven times. With `control`, it has 900.

Exits 1 if a backup gives 0, and its names are not all those of one file.
"""

import os
from pathlib import Path

from common import Cluster, each, run, say
from copies import disk
from mounts import IS_CONTROL, judge

NAMES = 900 if IS_CONTROL else 9300


def case(cluster: Cluster) -> bool:
    mount, dest = Path(cluster.mounts[0]), disk(cluster, "disk4", "ext4") / "backups"
    (mount / "0").write_text("black")
    each(lambda number: os.link(mount / "0", mount / str(number)), range(1, NAMES))
    for night in range(1, 8):
        status = run("larkfs", "backup", dest, mount)[0]
        files = {it.inode() for it in os.scandir(dest / "latest")}
        say(f"backup {night} gives {status}, and has {len(files)} file(s) under those names")
        if status == 0 and len(files) > 1:
            return True
    return False


judge(case, 3)
