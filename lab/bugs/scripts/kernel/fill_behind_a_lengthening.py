"""A call lengthens a file, and waits for a slow fill of its old last page. Meanwhile another machine writes behind the old end.

Newer kernels then clear that page from the old end on. Exits 1 if the store that has asked for the fill has those zeroes saved.
A call that punches or zeroes that part of a longer file has it cleared in the same way.
"""
from kernel_cases import *

SHORT, LONG, ROUNDS = 1000, 4000, 3
PUNCH_HOLE, ZERO_RANGE = 3, 16


def one_round(cluster, here, there, call, rest):
    def lengthen():
        # So that the store gets to the page first.
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        call(cutter)

    def write():
        cluster.wait(lambda: os.fstat(writer).st_size == LONG and os.pread(writer, 1, SHORT) == bytes(1), 30)
        os.pwrite(writer, b"a" * (LONG - SHORT), SHORT), os.fsync(writer)
    save(there, b"a" * SHORT + rest)
    file, cutter, writer = os.open(here, os.O_RDWR), os.open(here, os.O_WRONLY), os.open(there, os.O_RDWR)
    map, cores = Map(file, PAGE), os.sched_getaffinity(0)
    # A fill then waits in the kernel with its page locked, as it does behind many other fills.
    room = common.Path(f"/sys/fs/fuse/connections/{os.minor(os.fstat(file).st_dev)}/max_background")
    usual_room = room.read_text()
    room.write_text("0"), os.sched_setaffinity(0, [max(cores)])
    storer, _, lengthener = in_background(lambda: map.store(0, b"s")), time.sleep(0.05), in_background(lengthen)
    os.sched_setaffinity(0, cores), time.sleep(0.1)
    (saver := in_background(write)).join(0.4)
    room.write_text(usual_room)
    [thread.join() for thread in (storer, lengthener, saver)]
    map.sync()
    assert [thread.result for thread in (storer, lengthener, saver)] == [[None]] * 3
    return contents(there)


def judge(cluster, a, b, call, rest=b""):
    saved = [one_round(cluster, f"{a}{number}", f"{b}{number}", call, rest) for number in range(ROUNDS)]
    is_wrong = any(it != b"s" + b"a" * (LONG - 1) for it in saved)
    return is_wrong, f"so many saved bytes were replaced by zeroes: {[it.count(0) for it in saved]}"


def by_ftruncate(cluster, a, b, c):
    return judge(cluster, a, b, lambda file: os.ftruncate(file, LONG))


def by_fallocate(cluster, a, b, c):
    return judge(cluster, a, b, lambda file: os.posix_fallocate(file, 0, LONG))


def judge_hole(cluster, a, b, mode):
    def punch(file):
        assert libc.fallocate(file, mode, ctypes.c_long(SHORT), ctypes.c_long(LONG - SHORT)) == 0
    return judge(cluster, a, b, punch, b"o" * (LONG - SHORT))


def by_a_punch(cluster, a, b, c):
    return judge_hole(cluster, a, b, PUNCH_HOLE)


def by_zeroing(cluster, a, b, c):
    return judge_hole(cluster, a, b, ZERO_RANGE)


main([by_ftruncate, by_fallocate, by_a_punch, by_zeroing])
