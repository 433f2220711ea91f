"""One machine makes hole after hole in a file that it has mapped, and another fills each at once. The kernel has room for only one fill.

Exits 1 if the programs do not end. It is a race, so they are given several rounds.
"""
from kernel_cases import *
import random

RECORD, SIZE, SECONDS, ROUNDS = 2500, 4 * MIB, 5, 3
PUNCH_HOLE, PTRACE_SEIZE = 3, 0x4206
MADE, SAVED, IS_OVER = range(3)


def ends(cluster, here, there, is_debugged, has_room):
    def make_holes(first):
        file = os.open(here, os.O_RDWR)
        for start in range(first * RECORD, SIZE - RECORD, 2 * RECORD):
            if not shared[IS_OVER]:
                shared[MADE] = start
                libc.fallocate(file, PUNCH_HOLE, ctypes.c_long(start + 1), ctypes.c_long(RECORD - 2))
                time.sleep(random.random() * 0.02)

    def use_mapping(stores):
        map = Map(os.open(here, os.O_RDWR), SIZE)
        while not shared[IS_OVER]:
            map.store(shared[MADE], b"s") if stores else map.load(shared[SAVED], RECORD)
            time.sleep(random.random() * 0.003)

    def fill_holes():
        file = os.open(there, os.O_RDWR)
        while not shared[IS_OVER]:
            if os.pread(file, 1, shared[SAVED] + RECORD + 1) == bytes(1):
                os.pwrite(file, b"b" * (RECORD - 2), shared[SAVED] + RECORD + 1), os.fsync(file)
                shared[SAVED] += RECORD
            else:
                time.sleep(0.0005)

    def have_ended():
        children[:] = [child for child in children if not os.waitpid(child, os.WNOHANG)[0]]
        return not children
    save(here, b"a" * SIZE)
    if not has_room:
        common.Path(f"/sys/fs/fuse/connections/{os.minor(os.stat(here).st_dev)}/max_background").write_text("1")
    shared = memoryview(mmap.mmap(-1, PAGE)).cast("Q")
    children = [in_child(fill_holes)] + [in_child(lambda: make_holes(first)) for first in (1, 2)]
    for puncher in children[1:] if is_debugged else ():
        assert libc.ptrace(PTRACE_SEIZE, puncher, None, None) == 0
    children += [in_child(lambda: use_mapping(stores)) for stores in (True, True, False)]
    time.sleep(SECONDS)
    shared[IS_OVER] = 1
    if cluster.wait(have_ended, 10):
        return True
    [node.kill() for node in cluster.processes.values()], cluster.wait(have_ended, 10)
    return False


def punches(cluster, a, b, c, is_debugged=False, has_room=False):
    have_ended = all(ends(cluster, f"{a}{number}", f"{b}{number}", is_debugged, has_room) for number in range(ROUNDS))
    return not have_ended, "the programs have ended" if have_ended else "the programs had not ended after 10 s"


def debugged_punches(cluster, a, b, c):
    """The guard cannot catch these callers, so they clear their holes."""
    return punches(cluster, a, b, c, True)


def with_the_usual_room(cluster, a, b, c):
    """The new mount lets the kernel send 65,535 requests at once, so no load of programs can hold a fill back there."""
    return punches(cluster, a, b, c, has_room=True)


main([debugged_punches, with_the_usual_room])
