"""A frame with a hole, which goes through the mount, is imported with `--verify`. With `scratch`, its directory has
been marked so.

Exits 1 unless that gives 0, and reads the frame back from the stores.
"""

import os
import random
import sys
from pathlib import Path

from common import Cluster, say
from copies import differ, keep_ledgers_apart
from history_tools import MIB, lark
from mounts import judge

# A node keeps what it has saved in memory, up to half a mebibyte at a time.
SIZE = 200_000


def case(cluster: Cluster) -> bool:
    source, dest = cluster.home / "server", Path(cluster.mounts[0], "cache")
    source.mkdir(), dest.mkdir(), (source / "frame").write_bytes(random.randbytes(SIZE))
    os.truncate(source / "frame", 3 * MIB)
    assert "scratch" not in sys.argv or lark("scratch", dest)[0] == 0
    status = lark("import", "--verify", source, dest)[0]
    say("the node has fetched", read := cluster.meters(0).get("cache_miss_bytes_total", 0), "bytes")
    return status != 0 or read < SIZE or differ(source, dest)


keep_ledgers_apart()
judge(case, 3)
