"""A holder's stores to a mapping wait for room on a full cluster, and are saved in the end. Meanwhile another program opens that file
for writing and closes it. `alone` has no such program. Another user fills the cluster, since a user's own lost writes fail an unlock.

Exits 1 if the holder's unlock fails although its byte has been saved.
"""
from kernel_cases import *
from users import HOLDER, STRANGER, become


def error_of(call, *arguments):
    try:
        call(*arguments)
        return 0
    except OSError as error:
        return error.errno


def shape(name, has_visitor):
    def case(cluster, a, b, c):
        def reach(step):
            assert cluster.wait(lambda: shared[0] >= step, 60)

        def holder():
            become(HOLDER)
            fcntl.lockf(lock := os.open(a + "lock", os.O_RDWR), fcntl.LOCK_EX)
            mapping = Map(descriptor := os.open(a, os.O_RDWR), PAGE)
            mapping.load(0, 1)
            shared[0] = 1
            reach(2)
            mapping.store(0, b"1"), os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            reach(3)
            shared[1] = error_of(fcntl.lockf, lock, fcntl.LOCK_UN)

        def fill():
            become(STRANGER)
            filler = os.open(a + "filler", os.O_WRONLY)
            error_of(lambda: [(os.write(filler, os.urandom(4 * MIB)), os.fsync(filler)) for _ in range(200)])

        save(b, b"0" * 16 * PAGE), save(b + "lock", b"x"), save(b + "filler", b"")
        shared = memoryview(mmap.mmap(-1, PAGE)).cast("q")
        child = in_child(holder)
        reach(1), os.waitpid(in_child(fill), 0)
        shared[0] = 2
        time.sleep(2)
        if has_visitor:
            os.waitpid(in_child(lambda: (error_of(os.close, os.open(a, os.O_RDWR)), time.sleep(0.3))), 0)
        time.sleep(0.5), os.unlink(a + "filler")
        is_saved = cluster.wait(lambda: contents(c, 0, 1) == b"1", 20)
        shared[0] = 3
        os.waitpid(child, 0)
        return is_saved and shared[1], f"the unlock's error is {shared[1]}, and the byte is {contents(c, 0, 1)}"
    case.__name__ = name
    return case


roomy = common.Cluster
common.Cluster = lambda *arguments: roomy(*arguments[:3], "--capacity", "128MiB")
main([shape("alone", False), shape("beside_a_visitor", True)])
