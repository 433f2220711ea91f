#!/usr/bin/env python3
"""An orphan goes on storing to a mapping that it has inherited, while the cluster is full. Others lock another file and unlock it.

The unlocks of four heirs of the mapping must fail unless their byte is saved:
one unmaps the file before it unlocks, one has a child store for it, one has inherited only a descriptor, and one unmaps it when nobody else has it.
With the word `spared`, a stranger's unlocks must succeed too, but for the first. Exits 1 if any of that is not so.
"""
from kernel_cases import *

HEIRS = ("unmaps", "has a child", "has a descriptor", "is the last")
TURN, DONE, ERRORS = 0, 1, 8
MUST_BE_SPARED = "spared" in sys.argv and not sys.argv.remove("spared")


def forget(descriptor):
    """Its `close` fails."""
    os.closerange(descriptor, descriptor + 1)


def strangers(cluster, a, b, c):
    def error_of_unlock(work, call=fcntl.lockf):
        lock = os.open(a + "lock", os.O_RDWR)
        call(lock, fcntl.LOCK_EX), work()
        try:
            return call(lock, fcntl.LOCK_UN) or 0
        except OSError as error:
            return error.errno
        finally:
            os.close(lock)
    def heir(descriptor, mapping, turn, kind):
        def store():
            own = Map(descriptor, PAGE) if kind == "has a descriptor" else mapping
            own.store(turn, b"1"), own.unmap()
            if kind == "has a descriptor":
                forget(descriptor)
        def await_turn():
            while shared[TURN] < turn:
                time.sleep(0.01)
        mapping.unmap() if kind == "has a descriptor" else forget(descriptor)
        work = store
        if kind == "has a child":
            hear, tell = os.pipe()
            child = in_child(lambda: (os.read(hear, 1), mapping.store(turn, b"1"), mapping.unmap()))
            mapping.unmap()
            work = lambda: (os.write(tell, b"."), os.waitpid(child, 0))
        await_turn(), time.sleep(0.5 * (kind == "is the last"))
        shared[ERRORS + turn], shared[DONE] = error_of_unlock(work), turn
    def daemon(mapping):
        count = 0
        while shared[TURN] < len(HEIRS):
            mapping.store(100, struct.pack("Q", count := count + 1)), time.sleep(0.002)
    def fill_and_leave_orphans():
        descriptor = os.open(a, os.O_RDWR)
        mapping = Map(descriptor, PAGE)
        mapping.load(0, 1)
        try:
            while True:
                os.pwrite(descriptor, os.urandom(4 * MIB), os.fstat(descriptor).st_size), os.fsync(descriptor)
        except OSError as error:
            say("full:", error)
        in_child(lambda: (forget(descriptor), daemon(mapping)))
        for turn, kind in enumerate(HEIRS, 1):
            in_child(lambda: heir(descriptor, mapping, turn, kind))
    def stranger():
        for turn in range(8):
            shared[2 * ERRORS + turn] = error_of_unlock(lambda: time.sleep(0.1), (fcntl.lockf, fcntl.flock)[turn % 2])
    save(b, b"0" * PAGE), save(b + "lock", b"x")
    shared = memoryview(mmap.mmap(-1, PAGE)).cast("q")
    os.waitpid(in_child(fill_and_leave_orphans), 0), time.sleep(0.3)
    shared[2 * ERRORS + 7] = -1
    os.waitpid(in_child(stranger), 0)
    errors, heirs = list(shared[2 * ERRORS:3 * ERRORS]), []
    for turn in range(1, len(HEIRS) + 1):
        shared[TURN] = turn
        cluster.wait(lambda: shared[DONE] == turn, 15)
        heirs.append((shared[DONE] == turn, shared[ERRORS + turn], contents(c, turn, 1)))
    is_silent = (True, 0, b"0") in heirs or not all(returned for returned, _, _ in heirs)
    return is_silent or MUST_BE_SPARED and any(errors[1:]), f"the stranger's errors: {errors}; whether each heir's unlock returned, its error, and its byte: {heirs}"


roomy = common.Cluster
common.Cluster = lambda *arguments: roomy(*arguments[:3], "--capacity", "128MiB")
main([strangers])
