"""N1024: a protected mount point has a stray local file. Its node is stopped, and somebody runs `umount` once.

It shows if the directory then reads as empty. With `control` it has no stray file.
"""

import os
from pathlib import Path

from common import Cluster, say
from load import must_run, require
from mounts import IS_CONTROL, attempt, judge


class Protected(Cluster):
    def up(self):
        if not IS_CONTROL:
            Path(self.mounts[2], "stray").touch()
        must_run("larkfs", "protect-mount-point", "--mount", self.mounts[2])
        super().up()


def case(cluster):
    require(cluster.stop(2) == [0], "the node has not stopped cleanly")
    must_run("umount", "-c", cluster.mounts[2])
    say("a listing gives", listing := attempt(os.listdir, cluster.mounts[2]))
    must_run("larkfs", "protect-mount-point", "--undo", "--mount", cluster.mounts[2])
    return listing != "ENOTCONN"


judge(case, 3, kind=Protected)
