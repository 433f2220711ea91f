"""One machine makes hole after hole in a file, and stores to the byte before each. Another fills each hole as soon as it sees it.

There is no fault and no delay. Exits 1 if any of those saves has been replaced by zeroes.
"""
from kernel_cases import *
import random

RECORD, SECONDS = 100, 5
PUNCH_HOLE, ZERO_RANGE = 3, 16
MADE, SAVED, IS_OVER = range(3)


def judge(here, there, size, make_hole):
    def make_holes():
        file = os.open(here, os.O_RDWR)
        while not shared[IS_OVER] and shared[MADE] + RECORD < MIB:
            make_hole(file, shared[MADE] + 1, shared[MADE] + RECORD)
            shared[MADE] += RECORD
            time.sleep(random.random() * 0.02)

    def store():
        map = Map(os.open(here, os.O_RDWR), MIB)
        while not shared[IS_OVER]:
            map.store(shared[MADE] - RECORD, bytes([random.randrange(1, 256)])), time.sleep(random.random() * 0.003)

    def fill_holes():
        file = os.open(there, os.O_RDWR)
        while not shared[IS_OVER]:
            if os.pread(file, 1, shared[SAVED] + RECORD - 1) == bytes(1):
                os.pwrite(file, b"b" * (RECORD - 1), shared[SAVED] + 1), os.fsync(file)
                shared[SAVED] += RECORD
            else:
                time.sleep(0.0005)
    save(here, b"a" * size)
    shared = memoryview(mmap.mmap(-1, PAGE)).cast("Q")
    shared[MADE] = shared[SAVED] = RECORD
    children = [in_child(work) for work in (make_holes, store, store, fill_holes)]
    time.sleep(SECONDS)
    shared[IS_OVER] = 1
    [os.waitpid(child, 0) for child in children]
    found, starts = contents(there, 0, shared[SAVED]), range(RECORD, shared[SAVED], RECORD)
    damaged = sum(found[start + 1:start + RECORD] != b"b" * (RECORD - 1) for start in starts)
    return damaged > 0, f"{damaged} of {len(starts)} saves were damaged"


def allocate(file, mode, start, end):
    assert libc.fallocate(file, mode, ctypes.c_long(start), ctypes.c_long(end - start)) == 0


def within(cluster, a, b, c):
    return judge(a, b, MIB, lambda file, start, end: allocate(file, random.choice([PUNCH_HOLE, ZERO_RANGE]), start, end))


def at_the_end(cluster, a, b, c):
    def lengthen(file, start, end):
        mode = random.choice([None, 0, ZERO_RANGE])
        os.ftruncate(file, end) if mode is None else allocate(file, mode, start, end)
    return judge(a, b, RECORD, lengthen)


main([within, at_the_end])
