"""During a cut, 100 jobs wait in `ftruncate`, and each gets SIGQUIT. Another machine then saves each file anew, and the
cut heals. The node and its keeper both read requests meanwhile, so an interruption can overtake its request.

Exits 1 if a job outlives its signal, or empties that save.
"""

import os
import resource
import signal
import sys
import tempfile
import time
from pathlib import Path

from addressed import Addressed
from common import run, say

JOBS = 100
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
signal.signal(signal.SIGQUIT, signal.SIG_DFL)


def has_ended(job):
    return os.waitid(os.P_PID, job, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


with tempfile.TemporaryDirectory() as home, Addressed("larkfs", f"{home}/c", 3, "--capacity", "256MiB") as cluster:
    cluster.up()
    there, third, here = cluster.mounts
    (may_go, go), (have_opened, opened), jobs = os.pipe(), os.pipe(), {}
    for name in map(str, range(JOBS)):
        Path(there, name).write_bytes(b"old")
        if not (job := os.fork()):
            file = os.open(f"{here}/{name}", os.O_WRONLY)
            os.write(opened, b"."), os.read(may_go, 1), os.ftruncate(file, 0), os._exit(0)
        jobs[job] = name
        os.read(have_opened, 1)
    me = f"{cluster.net}.3"
    rules = f"ip saddr {me} ip daddr != {me} drop; ip daddr {me} ip saddr != {me} drop"
    assert run("nft", f"table ip cut {{ chain in {{ type filter hook input priority 0; {rules}; }}; }}")[0] == 0
    time.sleep(4)
    os.write(go, b"." * JOBS), time.sleep(0.5)
    for job in jobs:
        os.kill(job, signal.SIGQUIT), time.sleep(0.02)
    cluster.wait(lambda: all(map(has_ended, jobs)), 30)
    alive = [job for job in jobs if not has_ended(job)]
    [Path(there, name).write_bytes(b"new save") for name in jobs.values()]
    run("nft", "delete table ip cut")
    [os.waitpid(job, 0) for job in jobs]
    run("ls", here), time.sleep(1)
    emptied = [name for name in jobs.values() if Path(third, name).read_bytes() != b"new save"]
    say(f"of {JOBS} jobs, {len(alive)} outlived their signal, and {len(emptied)} emptied a later save")
sys.exit(bool(alive or emptied))
