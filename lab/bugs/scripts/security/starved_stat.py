"""A user who only calls `stat` must not stall other machines' saves, nor cost other users their locks.

The user pins 64 busy loops and one SCHED_IDLE thread to one core. No privilege is needed for that. The idle thread calls `stat` on
root's files in turn, and so gets no core for a long time after some answer. Root, on another machine, saves the file of that
answer, and another in the same directory. A third user, on the first machine, holds a lock on an unrelated file throughout.
Needs root. Exits 1 if a save takes over 10 s or the lock is lost.
"""
import fcntl, mmap, os, shutil, signal, sys, tempfile, time
from pathlib import Path
from common import Cluster, each, not_set_up, run, say

USER, BYSTANDER, BUSY_LOOPS, FILES, ROUNDS = 60002, 60003, 64, 200, 3


def child(uid, work):
    if not (process := os.fork()):
        try:
            os.setpgid(0, 0), os.setgroups([]), os.setgid(uid), os.setuid(uid)
            work(), os._exit(0)
        except OSError as error:
            say(f"user {uid}: {error}")
        os._exit(1)
    return process


def starve(top, progress):
    directory, looker = os.open(top, os.O_RDONLY), os.getpid()
    if not os.fork():
        # This keeps the directory's attributes granted, so that a lookup is the only request of each `stat`.
        while True:
            os.access("absent", os.F_OK, dir_fd=directory), time.sleep(0.001)
            if progress[0] >= 5:
                os.sched_setscheduler(looker, os.SCHED_IDLE, os.sched_param(0))
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    start_at = time.time() + 2
    for _ in range(BUSY_LOOPS):
        if not os.fork():
            time.sleep(max(0, start_at - time.time()))
            while True:
                pass
    time.sleep(max(0, start_at + 0.5 - time.time()))
    for number in range(1, FILES):
        progress[0] = number
        os.stat(f"{number}", dir_fd=directory)


def hold_lock():
    descriptor = os.open(f"{b}/unrelated", os.O_CREAT | os.O_RDWR, 0o600)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.read(wait, 1)
    os.write(descriptor, b"x"), os.fsync(descriptor)


def save(path, delay=0):
    time.sleep(delay)
    began = time.time()
    run("dd", "if=/dev/zero", f"of={path}", "bs=1", "count=1", "conv=notrunc,fsync", limit=50)
    return time.time() - began


def one_round(top):
    os.mkdir(f"{a}/{top}", 0o755)
    each(lambda name: Path(f"{a}/{top}/{name}").write_text("old"), ["other", *range(FILES)])
    Path(f"{b}/{top}/other").read_text()
    progress, seen, end = mmap.mmap(-1, 1), 0, time.time() + 20
    user = child(USER, lambda: starve(f"{b}/{top}", progress))
    while (seen < 5 or seen != progress[0]) and time.time() < end:
        seen = progress[0]
        time.sleep(0.5)
    say(f"the idle thread is at file {seen}")
    times = each(lambda it: save(*it), [(f"{a}/{top}/{seen}", 0), (f"{a}/{top}/other", 1)])
    os.killpg(user, signal.SIGKILL), os.waitpid(user, 0)
    say(f"root's save of that file: {times[0]:.1f} s; of the other file: {times[1]:.1f} s")
    return max(times)


home, (wait, go) = tempfile.mkdtemp(), os.pipe()
os.chmod(home, 0o755)
try:
    with Cluster("larkfs", f"{home}/c", 5, "--capacity", "256MiB") as cluster:
        try:
            cluster.up()
        except AssertionError:
            sys.exit(not_set_up())
        a, b = cluster.mounts[:2]
        locker = child(BYSTANDER, hold_lock)
        slowest = max(one_round(f"top-{number}") for number in range(ROUNDS))
        os.write(go, b".")
        has_lock = os.waitpid(locker, 0)[1] == 0
        print(*[line for log in cluster.home.glob("*.log") for line in log.read_text().splitlines() if "lease" in line], sep="\n")
finally:
    shutil.rmtree(home, ignore_errors=True)
say(f"the slowest save took {slowest:.1f} s; the third user still has his lock: {has_lock}")
sys.exit(1 if slowest > 10 or not has_lock else 0)
