"""A program changes a file that it keeps open, and calls `syncfs`. Exits 1 if that succeeds, and a crash
then loses a change. The other nodes are paused until the call has returned or is waiting, so that nothing is
saved by chance.

write, store  How the file is changed.
restarted     The node has taken its mount over from an earlier one.
crash         The node dies while the call waits, and is started again. The call must fail.
abort         Its keeper dies with it. The call must fail.
frozen        The node stays paused. The call must fail in the end.
sentry        The call is for the node's hidden mount, where there is one. `sync` would reach it in the same way.
sync          The call is `sync`, which would wait for other tests' nodes. Run it by `scripts/on-kernel`.
"""

import contextlib
import os
import select
import signal
import sys
from pathlib import Path

from common import judge, run, say
from studio import start_python, tell

WAY, NODE, SIZE = sys.argv[1], 3, 9000
# The mapping keeps the machine on the file's list of writers, so that it accepts changes meanwhile.
JOB = f"""
import ctypes, mmap, os, sys
frame, libc = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT), ctypes.CDLL(None)
print("open"), input(), os.write(frame, b"o" * {SIZE})
pages, mount = mmap.mmap(frame, 0), os.open(sys.argv[2], os.O_RDONLY)
os.fsync(frame), print(libc.syncfs(mount), len(pages[:])), input()
if "{WAY}" == "store": pages[:] = b"x" * {SIZE}
else: os.pwrite(frame, b"x" * {SIZE}, 0)
os.write(1, b"changed\\n"), print(os.sync() or 0 if "{WAY}" == "sync" else libc.syncfs(mount)), input()
"""


def sentry_of(process):
    links = Path(f"/proc/{process}/fd").iterdir()
    return next((it for it in links if run("readlink", it)[1] == "/"), None)


def keeper_of(cluster):
    return int((cluster.disk(NODE) / "data/keeper").read_text().split()[0])


@contextlib.contextmanager
def alone(cluster):
    others = [cluster.processes[it].pid for it in range(NODE)]
    try:
        for it in others:
            os.kill(it, signal.SIGSTOP)
        yield
    finally:
        for it in others:
            os.kill(it, signal.SIGCONT)


def case(cluster):
    mounts, node = cluster.mounts, cluster.processes[NODE].pid
    synced = mounts[NODE]
    if WAY == "sentry" and "nr_writeback_temp" not in Path("/proc/vmstat").read_text():
        assert cluster.wait(lambda: sentry_of(node)), "the node has no hidden mount"
        synced = sentry_of(node)
    job = start_python(JOB, f"{mounts[NODE]}/frame", synced, user=0, group=0)
    assert job.stdout.readline() == "open\n"
    if WAY == "restarted":
        assert run("larkfs", "restart", cluster.mounts[NODE])[0] == 0, "the node did not restart"
    tell(job)
    assert job.stdout.readline() == f"0 {SIZE}\n", "a sound cluster's syncfs has failed"

    def has_returned(limit):
        return select.select([job.stdout], [], [], limit)[0]

    def crash():
        os.killpg(node, signal.SIGKILL)
        cluster.processes[NODE].wait()

    with alone(cluster):
        tell(job)
        # Unbuffered, so that `select` sees the next line.
        assert os.read(job.stdout.fileno(), 8) == b"changed\n"
        if has_returned(3):
            crash()
        elif WAY == "abort":
            os.kill(node, signal.SIGSTOP), os.kill(keeper_of(cluster), signal.SIGKILL), crash()
        elif WAY == "frozen":
            os.kill(node, signal.SIGSTOP)
        elif WAY == "crash":
            crash(), cluster.start(NODE)
    if not has_returned(100):
        say("the call hangs")
        return True
    status = job.stdout.readline().strip()
    if cluster.processes[NODE].poll() is None and WAY != "crash":
        crash()
    job.kill()
    saved = Path(mounts[0], "frame").read_bytes().count(b"x")
    say(f"the call gave {status}, and the file has {saved} of the {SIZE} new bytes")
    # The keeper fails the call at once if it has stores to collect.
    may_fail = WAY in ("crash", "abort", "frozen", "store")
    return saved < SIZE if status == "0" else not may_fail


judge(case, 4, "--capacity", "256MiB")
