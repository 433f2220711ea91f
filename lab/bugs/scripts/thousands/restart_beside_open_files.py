"""N660: a node is restarted, or with `crash` killed and started, while a job has 10,000 files open for reading.

It shows if another user's save then waits for 20 s, or the node loses a lease. With `control` the job has 500.
"""

import os
import sys
import time

from common import run, say
from load import Bystander, Contest, import_files, judge, leases_lost, opener, require
from mounts import IS_CONTROL

PATIENCE = 20


def case(cluster):
    names = import_files(cluster, "textures", 500 if IS_CONTROL else 10_000)
    bystander, contest = Bystander(cluster, 4), Contest(cluster, 4, 1)
    _job = opener(cluster.mounts[4], names, os.O_RDONLY, reads=True)
    # The files have been open for a while, as a render's are.
    time.sleep(6)
    bystander.reset()
    if "crash" in sys.argv:
        cluster.processes[4].kill(), cluster.processes[4].wait(), cluster.start(4)
    else:
        status, output = run("larkfs", "restart", "--out-of-turn", cluster.mounts[4], limit=PATIENCE)
        require(status != 1, f"the restart did not begin: {output[-80:]!r}")
    shows = cluster.wait(lambda: bystander.longest_wait() > PATIENCE or leases_lost(cluster, 4) > 0, 1.5 * PATIENCE)
    say(f"another user has waited {bystander.longest_wait()} s; leases lost: {leases_lost(cluster, 4)};",
        f"a third user's lock is lost: {contest.is_lost()}")
    return shows


judge(case, 5)
