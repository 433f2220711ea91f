"""A restore in place of many steps is killed once it has begun, and another machine saves one byte of the file at once.

Exits 1 unless the file is then the old version with that byte.
"""

import os
import subprocess
from pathlib import Path

from common import Cluster
from history_tools import give_up, take, verdict
from mounts import judge

SIZE, PIECE = 16 << 20, 2048


def case(cluster: Cluster) -> bool:
    here, there = (Path(it, "table") for it in cluster.mounts[:2])
    with open(here, "wb", 0) as file:
        for first in 0, PIECE:
            for offset in range(first, SIZE, 2 * PIECE):
                os.pwrite(file.fileno(), b"O" * PIECE, offset)
            os.fsync(file.fileno())
    take(cluster.mounts[0], "good")
    there.write_bytes(b"N" * (SIZE + 1))

    with subprocess.Popen(["larkfs", "restore", here, "--from", "good"]) as restore:
        while restore.poll() is None and there.stat().st_size > SIZE:
            pass
        restore.kill()
    if there.stat().st_size > SIZE:
        give_up("the restore has failed")
    with open(there, "r+b", 0) as file:
        file.write(b"S")

    found = there.read_bytes()
    return verdict(found != b"S" + b"O" * (SIZE - 1), f"{found.count(b'N')} bytes are not restored", "it is whole")


judge(case, 3, "--capacity", "300MiB")
