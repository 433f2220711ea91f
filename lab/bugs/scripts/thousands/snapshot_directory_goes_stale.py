"""N631: ten jobs work in directories of a snapshot, and somebody lists 800 directories in each of 200 snapshots.

With no restart and no drop, the jobs' directories then give `ESTALE`. With `control` there are 20 snapshots.
"""

import os

from common import each, say
from load import job_of, judge, must_run, shared_directory
from mounts import IS_CONTROL

SNAPSHOTS, SHOTS = 20 if IS_CONTROL else 200, 800


def case(cluster):
    show = shared_directory(cluster, "show")[0]
    each(lambda number: os.mkdir(f"{show}/shot{number}"), range(SHOTS))
    for number in range(SNAPSHOTS):
        must_run("larkfs", "snapshot", "take", f"s{number}", cluster.mounts[0])
    jobs = [job_of(1000, f"os.chdir('{show}/.snapshot/s0/shot{number}')") for number in range(10)]
    listing = f"seq 1 {SNAPSHOTS - 1} | xargs -P4 -I@ find .snapshot/s@ -maxdepth 1 -size +1M"
    must_run("sh", "-c", listing, cwd=show, limit=250)
    errors = [answer for job in jobs if (answer := job("os.listdir('.')")) != []]
    say(f"{len(errors)} of 10 jobs cannot list their directory:", *set(errors))
    return bool(errors)


judge(case, 3)
