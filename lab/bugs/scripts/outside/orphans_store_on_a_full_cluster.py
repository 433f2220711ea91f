#!/usr/bin/env python3
"""Two orphans have inherited a mapping, and have no descriptor of its file. A third program keeps its page filled.

The cluster is full. They take turns to lock another file, store a byte, and unlock. Exits 1 if an unlock succeeds although that byte is not saved, or never returns.
"""
from kernel_cases import *

ROUNDS = 6
TURN, DONE, ERRORS = 0, 1, 8


def orphans(cluster, a, b, c):
    def work(mapping, first):
        lock = os.open(a + "lock", os.O_RDWR)
        for turn in range(first, ROUNDS + 1, 2):
            while shared[TURN] != turn:
                time.sleep(0.01)
            fcntl.lockf(lock, fcntl.LOCK_EX), mapping.store(turn, b"1")
            try:
                fcntl.lockf(lock, fcntl.LOCK_UN)
            except OSError as error:
                shared[ERRORS + turn] = error.errno
            shared[DONE] = turn
    def keep_filled(mapping):
        while shared[TURN] <= ROUNDS:
            mapping.load(0, 1), time.sleep(0.002)
    def fill_and_leave_orphans():
        descriptor = os.open(a, os.O_RDWR)
        mapping = Map(descriptor, PAGE)
        mapping.load(0, 1)
        try:
            while True:
                os.pwrite(descriptor, os.urandom(4 * MIB), os.fstat(descriptor).st_size), os.fsync(descriptor)
        except OSError as error:
            say("full:", error)
        forget = lambda: os.closerange(descriptor, descriptor + 1)
        in_child(lambda: (forget(), keep_filled(mapping)))
        for first in 1, 2:
            in_child(lambda: (forget(), work(mapping, first)))
    save(b, b"0" * PAGE), save(b + "lock", b"x")
    shared = memoryview(mmap.mmap(-1, PAGE)).cast("q")
    os.waitpid(in_child(fill_and_leave_orphans), 0)
    rounds = []
    for turn in range(1, ROUNDS + 1):
        time.sleep(0.3)
        shared[TURN] = turn
        cluster.wait(lambda: shared[DONE] == turn, 15)
        rounds.append((shared[DONE] == turn, shared[ERRORS + turn], contents(c, turn, 1)))
    shared[TURN] = ROUNDS + 1
    return (True, 0, b"0") in rounds or not all(returned for returned, _, _ in rounds), f"whether each unlock returned, its error, and the byte that was saved: {rounds}"


roomy = common.Cluster
common.Cluster = lambda *arguments: roomy(*arguments[:3], "--capacity", "128MiB")
main([orphans])
