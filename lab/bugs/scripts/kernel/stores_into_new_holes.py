"""One program makes hole after hole in a file. Others on its machine store to each hole as soon as their mappings show it.

There is no fault and no delay. Exits 1 if a store is missing after its `msync`, or if a call that makes a hole fails.
"""
import errno
from kernel_cases import *
from ring import Ring

RECORD, SIZE, SECONDS = 5 * PAGE + 1234, 8 * MIB, 3
PUNCH_HOLE, ZERO_RANGE, MADV_REMOVE, RING_ALLOCATE = 3, 16, 9, 17
MARKS = (20, RECORD // 2, RECORD - 20)
MADE, IS_OVER, HAS_FAILED, SYNCED, STORED = 0, 1, 2, 3, 6


def judge(here, there, make_hole, record=RECORD, grows=False, has_signals=False, seconds=SECONDS):
    def make_holes():
        file = os.open(here, os.O_RDWR)
        if has_signals:
            signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
        while not shared[IS_OVER] and shared[MADE] + 2 * record < SIZE:
            shared[HAS_FAILED] |= make_hole(file, shared[MADE], record) != 0
            shared[MADE] += record
            while min(shared[STORED:STORED + 3]) < shared[MADE] and not shared[IS_OVER]:
                time.sleep(0.001)

    def store(number):
        map = Map(file := os.open(here, os.O_RDWR), SIZE)
        while not shared[IS_OVER]:
            at = shared[STORED + number] + MARKS[number]
            if (not grows or os.fstat(file).st_size > at) and map.load(at, 1) == bytes(1):
                map.store(at, b"s")
                shared[STORED + number] += record
            time.sleep(0.0002)
        map.sync()
        shared[SYNCED + number] = 1
    save(here, b"" if grows else b"a" * SIZE)
    shared = memoryview(mmap.mmap(-1, PAGE)).cast("Q")
    children = [in_child(lambda: store(number)) for number in range(3)]
    children.append(in_child(make_holes))
    time.sleep(seconds)
    shared[IS_OVER] = 1
    [os.waitpid(child, 0) for child in children]
    assert all(shared[SYNCED:STORED])
    found = common.Path(there).read_bytes()
    lost = [sum(it != ord("s") for it in found[mark:shared[STORED + number]:record]) for number, mark in enumerate(MARKS)]
    seen = f"so many stores were lost at the start, middle and end of {shared[MADE] // record} holes: {lost}"
    return any(lost) or shared[HAS_FAILED], seen + ", and a call failed" * shared[HAS_FAILED]


def allocate(mode):
    return lambda file, start, length: libc.fallocate(file, mode, ctypes.c_long(start), ctypes.c_long(length))


def by_a_punch(cluster, a, b, c):
    return judge(a, b, allocate(PUNCH_HOLE))


def amid_signals(cluster, a, b, c):
    return judge(a, b, allocate(PUNCH_HOLE), 6 * PAGE, has_signals=True)


def by_zeroing(cluster, a, b, c):
    return judge(a, b, allocate(ZERO_RANGE))


def by_zeroing_past_the_end(cluster, a, b, c):
    return judge(a, b, allocate(ZERO_RANGE), grows=True)


def in_new_files(cluster, a, b, c):
    """No page of the file has been filled before its first hole."""
    rounds = [judge(f"{a}{number}", f"{b}{number}", allocate(ZERO_RANGE), grows=True, seconds=0.05) for number in range(40)]
    return any(shows for shows, _ in rounds), f"the rounds that went wrong: {[seen for shows, seen in rounds if shows]}"


def by_madvise(cluster, a, b, c):
    def remove(file, start, length):
        map = Map(file, length, offset=start)
        result = libc.madvise(ctypes.c_void_p(map.at), ctypes.c_size_t(length), MADV_REMOVE)
        map.unmap()
        return result
    return judge(a, b, remove, 6 * PAGE)


def by_a_ring(cluster, a, b, c):
    """The node cannot see when such a call has ended. It must refuse it, and the program then makes the plain one."""
    def punch(file, start, length):
        result = ring.submit(struct.pack("BBHiQQiI32x", RING_ALLOCATE, 0, 0, file, start, length, PUNCH_HOLE, 0))
        return allocate(PUNCH_HOLE)(file, start, length) if result == -errno.EOPNOTSUPP else -1
    ring = Ring()
    return judge(a, b, punch)


main([by_a_ring, by_a_punch, amid_signals, by_zeroing, by_zeroing_past_the_end, in_new_files, by_madvise])
