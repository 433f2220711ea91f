"""A program on another machine has written half of a scene when root restores the directory. It then writes the rest.
The scene was emptied for that, or with `anew` deleted and made again, so that the restore replaces it.

Exits 1 unless the restore names the scene and leaves the save whole, and a second one then brings the old scene back.
"""

import os
import sys
from pathlib import Path

from common import Cluster
from history_tools import MIB, lark, take, verdict
from mounts import judge

OLD, HALF = b"O" * 3 * MIB, b"N" * MIB


def case(cluster: Cluster) -> bool:
    here, there, yonder = (Path(it, "shot/scene") for it in cluster.mounts)
    here.parent.mkdir()
    here.write_bytes(OLD)
    take(cluster.mounts[0], "morning")
    if "anew" in sys.argv:
        there.unlink()

    with open(there, "wb", 0) as file:
        file.write(HALF)
        os.fsync(file.fileno())
        status, output = lark("restore", here.parent, "--from", "morning")
        file.write(HALF)
    if status != 2 or "may be saving it" not in output or yonder.read_bytes() != HALF * 2:
        return verdict(True, f"status {status}, and its mebibytes begin with {yonder.read_bytes()[::MIB]!r}", "")

    status, _ = lark("restore", here.parent, "--from", "morning")
    is_back = status == 0 and yonder.read_bytes() == OLD and list(yonder.parent.iterdir()) == [yonder]
    return verdict(not is_back, "the second restore has failed", "the save was left whole")


judge(case, 3, "--capacity", "300MiB")
