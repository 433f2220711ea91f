"""N723: after its node's restart, a file that was open already can be written however far it is over its quota.

With `control` there is no restart. With `unnamed` there is none either, and the file is made with `O_TMPFILE`.
"""

import sys
import time

from common import say
from load import job_of, judge, must_run, require, shared_directory
from mounts import IS_CONTROL

# The manual allows ten seconds, and the tree is counted every second.
PATIENCE = 16


def case(cluster):
    show = shared_directory(cluster, "show")[0]
    must_run("larkfs", "quota", "set", show, "1MiB")
    path, how = (show, "O_TMPFILE") if "unnamed" in sys.argv else (f"{show}/log", "O_CREAT")
    job = job_of(1000, f"log = os.open('{path}', os.O_WRONLY | os.{how} | os.O_APPEND)")
    if not IS_CONTROL and "unnamed" not in sys.argv:
        must_run("larkfs", "restart", "--out-of-turn", cluster.mounts[0])
    # A file with no name is not counted.
    filler = f"os.open('{show}/frames', os.O_WRONLY | os.O_CREAT)" if "unnamed" in sys.argv else "log"
    answer = job(f"os.write(filler := {filler}, bytes(2 << 20)), os.fsync(filler)")
    require(answer == (2 << 20, None), f"the first write gave {answer}")
    began = time.monotonic()
    is_refused = cluster.wait(lambda: job("os.write(log, bytes(10_000))") == "EDQUOT", PATIENCE)
    say(f"after {time.monotonic() - began:.0f} s over the quota, a write is refused: {is_refused}")
    return not is_refused


judge(case, 3)
