"""A node is restarted under a lock, whose holder then ends. Another program merely has the file open, and has never locked it.

Nobody holds the lock now, so a new program on that machine must get it, as one on another machine does.
Exits 1 if it still waits after 20 s, 0 if it gets the lock, 2 if the case could not be set up.
"""
import os, subprocess, sys
from pathlib import Path
from common import judge, run, say

HOLD = "import fcntl, os, sys; fcntl.lockf(os.open(sys.argv[1], os.O_RDWR), fcntl.LOCK_EX); print('held', flush=True); sys.stdin.read()"


def case(c):
    here, there = (f"{mount}/lock" for mount in c.mounts[:2])
    Path(there).write_text("lock")
    take = lambda path: run(sys.executable, "-c", HOLD, path, limit=20, stdin=subprocess.DEVNULL)
    bystander = os.open(here, os.O_RDONLY)
    with subprocess.Popen([sys.executable, "-c", HOLD, here], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline() == b"held\n"
        c.stop(0)
        c.start(0)
        assert c.wait(lambda: c.is_mounted(0) and c.is_ok())
    assert take(there)[0] == 0, "another machine did not get the lock"
    status, output = take(here)
    say("the holder has ended, and a new program on its machine", {0: "got the lock", None: "still waits after 20 s"}.get(status, output))
    return status != 0


judge(case, 5, "--capacity", "128MiB")
