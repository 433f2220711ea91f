"""A bystander opens a file after a program has opened it, and before that program takes an `flock`. Their node is restarted.

Once the holder has ended, a new program on that machine must get the lock. Exits 1 if it still waits after 10 s.
"""
import os, subprocess, sys
from pathlib import Path
from common import judge, run, say

HOLD = "import fcntl, sys; file = open(sys.argv[1]); print(flush=True); input(); fcntl.flock(file, fcntl.LOCK_EX); print(flush=True); sys.stdin.read()"


def case(c):
    here = f"{c.mounts[0]}/lock"
    Path(here).write_text("lock")
    with subprocess.Popen([sys.executable, "-c", HOLD, here], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as holder:
        assert holder.stdout.readline()
        os.open(here, os.O_RDONLY)
        holder.stdin.write(b"\n")
        assert holder.stdout.readline()
        c.stop(0)
        c.start(0)
        assert c.wait(lambda: c.is_mounted(0) and c.is_ok())
    status, output = run("flock", here, "true", limit=10)
    say("the holder has ended, and a new program on its machine", {0: "got the lock", None: "still waits"}.get(status, output))
    return status != 0


judge(case, 5, "--capacity", "128MiB")
