"""A job has its output open when its directory exceeds its quota. Once the grace is over, it makes room for a mapping.

Exits 1 unless `ftruncate` and `fallocate` then refuse to lengthen the file, and it can still be shortened.
"""

import os
import time
from pathlib import Path

from common import Cluster
from history_tools import MIB, give_up, lark, verdict
from mounts import attempt, judge

GRACE_SECONDS = 10


def case(cluster: Cluster) -> bool:
    (job := Path(cluster.mounts[0], "job")).mkdir()
    (job / "first").write_bytes(os.urandom(2 * MIB))
    with open(job / "output", "w+b", 0) as file:
        file.write(b"start")
        lark("quota", "set", job, "1MiB")
        # The node then has a map that says so, although no call on its mount has asked about a quota.
        if not cluster.wait(lambda: "exceeded" in lark("quota", "list", cluster.mounts[0], quiet=True)[1]):
            give_up("the quota is not exceeded")
        time.sleep(GRACE_SECONDS + 1)
        found = [
            attempt(os.ftruncate, file.fileno(), 32 * MIB),
            attempt(os.posix_fallocate, file.fileno(), 0, 32 * MIB),
            attempt(os.ftruncate, file.fileno(), 2),
        ]
    is_right = found[:2] == ["EDQUOT"] * 2 and (job / "output").read_bytes() == b"st"
    return verdict(not is_right, f"they give {found}", "only the shortening has worked")


judge(case, 3, "--capacity", "300MiB")
