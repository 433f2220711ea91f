"""A program punches most of a file of 64 MiB, whose mapping twenty others on its machine keep reading. There is no fault.

Exits 1 if one of five punches takes over twenty seconds.
"""
from kernel_cases import *
import random

SIZE, READERS, LIMIT = 64 * MIB, 20, 20
PUNCH_HOLE, MADV_REMOVE = 3, 9


def judge(here, make_hole):
    def read():
        map = Map(os.open(here, os.O_RDONLY), SIZE, mmap.PROT_READ)
        while not is_over[0]:
            map.load(random.randrange(SIZE), 1), time.sleep(0.001)
    is_over, times = mmap.mmap(-1, 1), []
    children = [in_child(read) for _ in range(READERS)]
    while len(times) < 5 and max(times, default=0) < LIMIT:
        time.sleep(0.2)
        began = time.monotonic()
        (puncher := in_background(make_hole)).join(LIMIT)
        times.append(round(time.monotonic() - began, 2))
    is_over[0] = 1
    puncher.join(), [os.waitpid(child, 0) for child in children]
    assert puncher.result == [0]
    return max(times) >= LIMIT, f"the waits for the punches took {times} s"


def by_fallocate(cluster, a, b, c):
    save(a, b"a", SIZE - 1)
    file = os.open(a, os.O_WRONLY)
    return judge(a, lambda: libc.fallocate(file, PUNCH_HOLE, ctypes.c_long(PAGE), ctypes.c_long(SIZE - PAGE)))


def by_madvise(cluster, a, b, c):
    save(a, b"a", SIZE - 1)
    map = Map(os.open(a, os.O_RDWR), SIZE)
    return judge(a, lambda: libc.madvise(ctypes.c_void_p(map.at + PAGE), ctypes.c_size_t(SIZE - PAGE), MADV_REMOVE))


main([by_fallocate, by_madvise])
