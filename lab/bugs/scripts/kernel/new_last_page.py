"""A call lengthens a file by some pages, and waits for a slow fill of its old last page. Another machine writes to the new last page.

Newer kernels then clear that page up to the new end. Exits 1 if a store to it has those zeroes saved over that write.
"""
from kernel_cases import *

SHORT, LAST, ROUNDS = 1000, 2 * PAGE, 3


def one_round(cluster, here, there, call, size, is_patient):
    def lengthen():
        # So that the store gets to the page first.
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        call(cutter, size)

    def write():
        cluster.wait(lambda: os.fstat(writer).st_size == size, 30)
        os.pwrite(writer, b"b" * 2000, LAST + 100), os.fsync(writer)

    def store():
        is_patient and lengthener.join()
        # Unlike a load, this does not give SIGBUS past the end.
        while libc.madvise(ctypes.c_void_p(map.at + LAST), PAGE, 23):
            time.sleep(0.0002)
        map.store(LAST, b"s")
    save(there, b"a" * SHORT)
    file, cutter, writer = os.open(here, os.O_RDWR), os.open(here, os.O_WRONLY), os.open(there, os.O_RDWR)
    map, cores = Map(file, LAST + PAGE), os.sched_getaffinity(0)
    # A fill then waits in the kernel with its page locked, as it does behind many other fills.
    room = common.Path(f"/sys/fs/fuse/connections/{os.minor(os.fstat(file).st_dev)}/max_background")
    usual_room = room.read_text()
    room.write_text("0"), os.sched_setaffinity(0, [max(cores)])
    loader, _, lengthener = in_background(lambda: map.load(0, 1)), time.sleep(0.05), in_background(lengthen)
    time.sleep(0.1)
    storer = in_background(store)
    os.sched_setaffinity(0, cores), time.sleep(0.1)
    (saver := in_background(write)).join(0.4)
    room.write_text(usual_room)
    [thread.join() for thread in (loader, storer, lengthener, saver)]
    map.sync()
    assert [thread.result for thread in (storer, lengthener, saver)] == [[None]] * 3
    return contents(there, LAST + 100, 2000).count(0), contents(there, LAST, 1)


def judge(cluster, a, b, call, size, is_patient=False):
    seen = [one_round(cluster, f"{a}{number}", f"{b}{number}", call, size, is_patient) for number in range(ROUNDS)]
    return any(it != (0, b"s") for it in seen), f"the saved bytes that became zeroes, and the stored byte: {seen}"


def by_ftruncate(cluster, a, b, c):
    return judge(cluster, a, b, os.ftruncate, LAST + 3000)


def by_fallocate(cluster, a, b, c):
    return judge(cluster, a, b, lambda file, size: os.posix_fallocate(file, 0, size), LAST + 3000)


def to_the_end_of_a_page(cluster, a, b, c):
    return judge(cluster, a, b, os.ftruncate, LAST + PAGE)


def after_the_call(cluster, a, b, c):
    return judge(cluster, a, b, os.ftruncate, LAST + 3000, True)


main([by_ftruncate, by_fallocate, to_the_end_of_a_page, after_the_call])
