"""A program holds a lock while its node restarts. Another machine takes the lock and saves. Then the program's child writes to that file.

With `unprivileged`, the node may not trace other programs, and runs with --risk-wrong-answers.
With `orphan`, the program has ended before the restart, and left its `flock` to its child.
Once they have all ended, the lock must be free.
Exits 1 if the child's write lands on the other machine's save, 0 if it does not, 2 if the case could not be set up.
"""
import fcntl, os, subprocess, sys
from pathlib import Path
from common import judge, say

HOLDER = """
import fcntl, os, subprocess, sys
getattr(fcntl, sys.argv[2])(os.open(sys.argv[1] + ".lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
if "orphan" in sys.argv and os.fork():
    os._exit(0)
print(flush=True), input()
subprocess.run(["dd", "of=" + sys.argv[1], "conv=notrunc,fsync", "status=none"], input=b"old")
"""
TAKER = "import fcntl, os, signal, sys; signal.alarm(20); fcntl.lockf(os.open(sys.argv[1] + '.lock', os.O_RDWR), fcntl.LOCK_EX)"


def restart(c):
    c.stop(0), c.contest_locks(), c.start(0, options=["--risk-wrong-answers"] * (c.binary != "larkfs"))
    assert c.wait(lambda: c.is_mounted(0))


def case(c):
    if "unprivileged" in sys.argv:
        c.binary = c.home / "unprivileged"
        c.binary.write_text('#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace,-dac_read_search larkfs "$@"\n')
        c.binary.chmod(0o755)
        restart(c)
    found = {}
    for kind in ["flock"] if "orphan" in sys.argv else ["lockf", "flock"]:
        here, there = (f"{c.mounts[node]}/{kind}" for node in (0, 1))
        Path(here).write_bytes(b"---")
        holder = subprocess.Popen([sys.executable, "-c", HOLDER, here, kind, *sys.argv[1:]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout.readline()
        restart(c)
        with open(f"{there}.lock", "r+b") as lock:
            getattr(fcntl, kind)(lock, fcntl.LOCK_EX)
            Path(there).write_bytes(b"new")
        holder.communicate(b"\n")
        found[kind] = Path(there).read_bytes()
        assert subprocess.run(["flock", "-w", "20", f"{here}.lock", sys.executable, "-c", TAKER, here]).returncode == 0
    say(found)
    return set(found.values()) != {b"new"}


judge(case, 3, "--capacity", "256MiB")
