"""N723: after its node's restart, a file that was open already can be written however far it is over its quota.

With `control` there is no restart.
"""

import time

from common import say
from load import job_of, judge, must_run, require, shared_directory
from mounts import IS_CONTROL

# The manual allows ten seconds, and the tree is counted every second.
PATIENCE = 16


def case(cluster):
    show = shared_directory(cluster, "show")[0]
    must_run("larkfs", "quota", "set", show, "1MiB")
    job = job_of(1000, f"log = os.open('{show}/log', os.O_WRONLY | os.O_CREAT | os.O_APPEND)")
    if not IS_CONTROL:
        must_run("larkfs", "restart", "--out-of-turn", cluster.mounts[0])
    answer = job("os.write(log, bytes(2 << 20)), os.fsync(log)")
    require(answer == (2 << 20, None), f"the first write gave {answer}")
    began = time.monotonic()
    is_refused = cluster.wait(lambda: job("os.write(log, bytes(10_000))") == "EDQUOT", PATIENCE)
    say(f"after {time.monotonic() - began:.0f} s over the quota, a write is refused: {is_refused}")
    return not is_refused


judge(case, 3)
