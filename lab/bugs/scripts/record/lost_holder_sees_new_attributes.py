"""N607: a lock's holder is paused, and another machine takes the lock and sets an extended attribute.

It shows if the former holder is given the new value or list, or is refused those of a file that has not changed.
With `control` the file's bytes are changed and read instead.
"""

import os
import signal
from pathlib import Path

from common import say
from load import job_of, judge, require
from mounts import IS_CONTROL

LOCK = "fcntl.flock(os.open('lock', os.O_RDWR), fcntl.LOCK_EX)"
CHANGE = "Path('asset').write_bytes(b'new')" if IS_CONTROL else "os.setxattr('asset', 'user.version', b'new')"
LOOK = "Path('asset').read_bytes()" if IS_CONTROL else "os.getxattr('asset', 'user.version')"


def case(cluster):
    here, there = cluster.mounts[1:3]
    Path(here, "lock").touch(), Path(here, "asset").write_text("old")
    Path(here, "other").touch()
    for name in "asset", "other":
        os.setxattr(f"{here}/{name}", "user.version", b"old")
    holder, rival = job_of(0, f"os.chdir({here!r})", LOCK), job_of(0, f"os.chdir({there!r})")
    cluster.processes[1].send_signal(signal.SIGSTOP)
    answer = rival(f"{LOCK}; {CHANGE}", 20)
    cluster.processes[1].send_signal(signal.SIGCONT)
    require(answer is None, f"the rival's lock and change gave: {answer}")
    require(cluster.wait(lambda: cluster.is_ok(1), 20), "the node has not come back")
    say("the holder of the lost lock gets", seen := holder(LOOK))
    names, unchanged = holder("os.listxattr('asset')"), holder("os.getxattr('other', 'user.version')")
    say("its list gives", names, "and another file's attribute", unchanged)
    return (seen, names, unchanged) != ("EIO", "EIO", b"old")


judge(case, 3)
