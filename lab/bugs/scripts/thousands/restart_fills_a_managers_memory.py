"""N662: a job has 4,000 files of one directory open with `O_RDWR`, and its node is restarted.

It shows if another node outgrows its memory. With `control` the job has 200.
"""

import os

from common import run, say
from load import ALLOWED_MIB, import_files, judge, opener, peak_mib, require
from mounts import IS_CONTROL

FILES = 200 if IS_CONTROL else 4000


def case(cluster):
    def peak():
        return max(peak_mib(cluster.processes[index]) for index in range(4))

    _job = opener(cluster.mounts[4], import_files(cluster, "caches", FILES, FILES), os.O_RDWR)
    before = peak()
    status, output = run("larkfs", "restart", cluster.mounts[4])
    require(status != 1, f"the restart did not begin: {output[-80:]!r}")
    shows = cluster.wait(lambda: peak() > ALLOWED_MIB, 20)
    say(f"the restart gave {status}; the largest other node went from {before} to {peak()} MiB, of {ALLOWED_MIB}")
    return shows


judge(case, 5)
