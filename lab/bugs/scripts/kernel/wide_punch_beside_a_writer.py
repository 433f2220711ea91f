"""One machine punches nearly all of a mapped file again and again, while another writes all over it and twenty programs read the mapping.

Exits 1 if the programs do not end once they are told to, or a reader gets a signal.
"""
from kernel_cases import *
import random

SIZE, READERS, SECONDS = 64 * MIB, 20, 8
PUNCH_HOLE, PTRACE_SEIZE = 3, 0x4206
IS_OVER, SLOWEST, COUNT = range(3)


def punches(cluster, a, b, c):
    def punch():
        file = os.open(a, os.O_RDWR)
        while not shared[IS_OVER]:
            began = time.monotonic()
            assert libc.fallocate(file, PUNCH_HOLE, ctypes.c_long(1), ctypes.c_long(SIZE - 2)) == 0
            shared[SLOWEST], shared[COUNT] = max(shared[SLOWEST], time.monotonic() - began), shared[COUNT] + 1
            time.sleep(0.01)

    def write():
        file = os.open(b, os.O_RDWR)
        while not shared[IS_OVER]:
            [os.pwrite(file, b"b", at) for at in range(PAGE, SIZE - PAGE, 16 * PAGE)], os.fsync(file)

    def read():
        map = Map(os.open(a, os.O_RDONLY), SIZE, mmap.PROT_READ)
        while not shared[IS_OVER]:
            map.load(random.randrange(SIZE), 1), time.sleep(0.001)

    def have_ended():
        for child in children[:]:
            if (ended := os.waitpid(child, os.WNOHANG))[0]:
                children.remove(child), statuses.append(ended[1])
        return not children
    save(a, b"a", SIZE - 1)
    shared, statuses = memoryview(mmap.mmap(-1, PAGE)).cast("d"), []
    children = [in_child(work) for work in [punch, write] + [read] * READERS]
    # The guard cannot catch a traced caller, so fills have to wait for it.
    assert libc.ptrace(PTRACE_SEIZE, children[0], None, None) == 0
    time.sleep(SECONDS)
    shared[IS_OVER] = 1
    if not cluster.wait(have_ended, 15):
        [node.kill() for node in cluster.processes.values()], cluster.wait(have_ended, 10)
        return True, "the programs had not ended after 15 s"
    return any(statuses), f"the slowest of {shared[COUNT]:.0f} punches took {shared[SLOWEST]:.2f} s, and {sum(map(bool, statuses))} readers got a signal"


main([punches])
