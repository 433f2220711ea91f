"""On a full cluster, a program locks one file, stores to a mapping of another whose descriptor it has closed, unmaps that, and unlocks.

Exits 1 if the unlock succeeds although the byte is never saved, not even once there is room again.
"""
from kernel_cases import *


def error_of(call, *arguments):
    try:
        return call(*arguments) and 0 or 0
    except OSError as error:
        return error.errno


def shape(name, is_full=True, unmaps=True, pause=0):
    def case(cluster, a, b, c):
        def program():
            fcntl.lockf(lock, fcntl.LOCK_EX)
            mapping = Map(descriptor := os.open(a, os.O_RDWR), PAGE)
            os.close(descriptor), mapping.store(0, b"1")
            unmaps and mapping.unmap()
            time.sleep(pause)
            shared[0] = error_of(fcntl.lockf, lock, fcntl.LOCK_UN)
        save(b, b"0" * 16 * PAGE), save(b + "lock", b"x"), save(b + "filler", b"")
        shared, lock = memoryview(mmap.mmap(-1, PAGE)).cast("q"), os.open(a + "lock", os.O_RDWR)
        if is_full:
            filler = os.open(a + "filler", os.O_WRONLY)
            assert error_of(lambda: [(os.write(filler, os.urandom(4 * MIB)), os.fsync(filler)) for _ in range(999)])
            error_of(os.close, filler)
        shared[0] = -1
        os.waitpid(in_child(program), 0), os.unlink(a + "filler")
        assert shared[0] >= 0
        cluster.wait(lambda: contents(c, 0, 1) == b"1", 6)
        return not shared[0] and contents(c, 0, 1) != b"1", f"the unlock's error is {shared[0]}, and the byte is {contents(c, 0, 1)}"
    case.__name__ = name
    return case


roomy = common.Cluster
common.Cluster = lambda *arguments: roomy(*arguments[:3], "--capacity", "128MiB")
main([shape("with_room", is_full=False), shape("at_once"), shape("a_moment_later", pause=0.3), shape("still_mapped", unmaps=False)])
