"""One unreadable sector must be mended, and neither end its node nor take its store out of service.

The argument names the file: `fragments`, whose first sector is a table, `self-test`, or `log` for the metadata log.
"""

import os
import sys
from pathlib import Path

from bad_disk import NODE, WithBadDisk
from common import brief
from mounts import judge


def case(cluster):
    def save(name):
        Path(cluster.mounts[0], name).write_bytes(os.urandom(1 << 20))

    def has_failed():
        return cluster.processes[NODE].poll() is not None or "keeps returning errors" in brief(cluster.status())

    if sys.argv[1] == "fragments":
        save("first")
        is_mended = cluster.spoil(cluster.data / "fragments")
        save("second")
    elif sys.argv[1] == "log":
        is_mended = cluster.spoil(max(cluster.data.glob("raft.log.*"), key=lambda it: it.stat().st_size))
    else:
        # The node makes it only once it has been idle for a while.
        (cluster.data / "self-test").write_text("larkfs")
        is_mended = cluster.spoil(cluster.data / "self-test")
    cluster.wait(lambda: is_mended() or has_failed())
    print(f"mended: {is_mended()}; the node's status: {cluster.processes[NODE].poll()};", brief(cluster.status()))
    return has_failed() or not is_mended() or not cluster.wait(cluster.is_ok)


scrub = ["--scrub-period", "2"] if sys.argv[1] == "log" else []
judge(case, 3, "--capacity", "64MiB", *scrub, kind=WithBadDisk)
