"""A job reads from a local disk with O_DIRECT into a mapping of a larkfs file, and syncs it. Meanwhile unrelated
programs on its machine are killed. No node fails, and nobody else uses the file. `control` lets them end in peace.
With `written`, the job has also written a byte through the descriptor that it maps."""
import mmap
import os
import signal
import sys
import time

from common import say
from kernel_cases import MIB, contents, in_child, save
from mounts import IS_CONTROL, judge

HAS_WRITTEN = "written" in sys.argv
SIZE, SECONDS = 4 * MIB, 45 if HAS_WRITTEN else 8


def run_and_kill_jobs(mount):
    def job(until):
        while time.time() < until:
            os.statvfs(mount)

    while True:
        jobs = [in_child(lambda: job(time.time() + (0.02 if IS_CONTROL else 9))) for _ in range(4)]
        time.sleep(0.02)
        IS_CONTROL or [os.kill(it, signal.SIGKILL) for it in jobs]
        [os.waitpid(it, 0) for it in jobs]
        time.sleep(0.05)


def case(cluster):
    here, there = (f"{it}/frames" for it in cluster.mounts[:2])
    in_child(lambda: run_and_kill_jobs(cluster.mounts[0]))
    save(local := cluster.home / "input", b"".join(bytes([it]) * SIZE for it in b"ab"))
    save(here, b"." * SIZE)
    source, file = os.open(local, os.O_RDONLY | os.O_DIRECT), os.open(here, os.O_RDWR)
    HAS_WRITTEN and os.write(file, b".")
    pages = mmap.mmap(file, SIZE)
    end, rounds = time.time() + SECONDS, 0
    while time.time() < end:
        rounds += 1
        assert os.preadv(source, [pages], rounds % 2 * SIZE) == SIZE
        try:
            pages.flush()
        except OSError as error:
            say(f"round {rounds}: msync gives", error)
            return True
        if missing := SIZE - pages[:].count(b"ab"[rounds % 2]):
            elsewhere = SIZE - contents(there, 0, SIZE).count(b"ab"[rounds % 2])
            say(f"round {rounds}: read and msync succeeded; {missing} bytes are old here, {elsewhere} elsewhere")
            return True
    say(rounds, "rounds were right, with", cluster.meters(0).get("mount_purges_total", 0), "purges")
    return False


judge(case, 3)
