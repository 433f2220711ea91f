"""A mapping shows no old byte after another machine's `fsync`, however long its own machine takes to drop the pages.

The keeper has one core, and the node is paused. The program that looks has any core. Exits 1 if it loads an old byte.
"""
import glob
import mmap
import os
import signal
import time

from common import say
from kernel_cases import MIB, PAGE, in_child, main, save

SIZE, MAPPINGS = 256 * MIB, 256
MADV_POPULATE_READ = 22
CORE = [sorted(os.sched_getaffinity(0))[os.getpid() % len(os.sched_getaffinity(0))]]


def keeper_of(cluster):
    return int((cluster.disk(0) / "data/keeper").read_text().split()[0])


def map_all(path):
    return mmap.mmap(os.open(path, os.O_RDONLY), SIZE, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)


def look_after_a_save(cluster, a, b, crowd):
    """`crowd` is given the mapping, and a function that starts a process, and returns once that has done its work."""
    def start(work, then=signal.pause):
        ready, tell = os.pipe()
        children.append(in_child(lambda: (work(), os.write(tell, b"."), then())))
        os.close(tell)
        assert os.read(ready, 1), "a program has failed"
        os.close(ready)

    def look():
        while not seen[0]:
            time.sleep(0.001)
        seen[1] = watched[SIZE - 1]

    for thread in glob.glob(f"/proc/{keeper_of(cluster)}/task/*"):
        os.sched_setaffinity(int(os.path.basename(thread)), CORE)
    save(b, b"o" * PAGE, SIZE - PAGE)
    children, seen, watched = [], mmap.mmap(-1, 2), map_all(a)
    try:
        start(lambda: watched[SIZE - 1], look)
        crowd(watched, start)
        say("the crowd is ready")
        cluster.signal(0, signal.SIGSTOP)
        save(b, b"N", SIZE - 1)
        seen[0] = 1
        time.sleep(0.3)
    finally:
        for child in children[1:]:
            os.kill(child, signal.SIGKILL)
        cluster.signal(0, signal.SIGCONT)
    assert cluster.wait(lambda: seen[1], 60), "the load did not end"
    return seen[1] != ord("N"), f"after the other node's fsync, a load gave {seen[1:]}"


def many_handles(cluster, a, b, c):
    """Each mapping has a descriptor of its own."""
    kept = []
    return look_after_a_save(cluster, a, b, lambda *_: kept.extend(map_all(a) for _ in range(MAPPINGS)))


def many_forks(cluster, a, b, c):
    """The mappings are inherited, so the node hears of none."""
    def crowd(watched, start):
        for _ in range(MAPPINGS):
            start(lambda: watched.madvise(MADV_POPULATE_READ))
        # Until the node has counted them. Without that, the case goes on, and shows the bug.
        cluster.wait(lambda: cluster.meters(0).get("mount_forks_allowed_for", 0) >= MAPPINGS, 30)
    return look_after_a_save(cluster, a, b, crowd)


def one_descriptor(cluster, a, b, c):
    """One program makes all the mappings through one descriptor, so the node counts one."""
    kept = []

    def crowd(*_):
        file, flags = os.open(a, os.O_RDONLY), mmap.MAP_SHARED | mmap.MAP_POPULATE
        kept.extend(mmap.mmap(file, SIZE, flags, mmap.PROT_READ) for _ in range(2 * MAPPINGS))
    return look_after_a_save(cluster, a, b, crowd)


def ahead_of_programs(cluster, a, b, c):
    """Niceness counts for nothing against another control group. A load to show that would starve other tests."""
    def policy():
        return os.sched_getscheduler(keeper_of(cluster))
    before = policy()
    cluster.signal(0, signal.SIGSTOP)
    is_modest = cluster.wait(lambda: policy() == os.SCHED_OTHER, 15)
    cluster.signal(0, signal.SIGCONT)
    is_ready = cluster.wait(lambda: policy() == os.SCHED_FIFO, 30)
    seen = before == os.SCHED_FIFO, is_modest, is_ready
    return not all(seen), f"real-time before a lapse, ordinary after its sweep, real-time again afterwards: {seen}"


main([many_handles, many_forks, one_descriptor, ahead_of_programs])
