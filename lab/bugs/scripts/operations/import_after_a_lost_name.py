"""A file with two names is imported. It is then rewritten with its size and time kept, and loses a name.

Exits 1 if a further import, which takes that name from the copy too, leaves the old bytes.
"""

import os
import time
from pathlib import Path

from common import Cluster, judge, run, say

# For this long after a change, an import compares the bytes anyway.
SKEW_SECONDS = 10


def case(cluster: Cluster) -> bool:
    (source := cluster.home / "source").mkdir()
    (source / "below").mkdir()
    (file := source / "below/file").write_text("old")
    os.link(file, source / "twin")
    mirror = ["larkfs", "import", "--delete", source, f"{cluster.mounts[0]}/shows"]
    assert run(*mirror)[0] == 0
    before = file.stat()
    file.write_text("new"), os.utime(file, ns=(0, before.st_mtime_ns)), (source / "twin").unlink()
    time.sleep(SKEW_SECONDS + 1)
    assert run(*mirror)[0] == 0
    say("the copy has", found := Path(cluster.mounts[1], "shows/below/file").read_text())
    return found != "new"


judge(case, 3, "--capacity", "256MiB")
