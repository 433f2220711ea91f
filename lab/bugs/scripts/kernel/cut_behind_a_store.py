"""A store holds the lock of the page that a truncation cuts. The guard is next in line for it, but gets no core when its turn comes.

Exits 1 if bytes that had been spliced into a pipe are cleared there.
"""
from kernel_cases import *
import termios

LONG, SHORT, ROUNDS, STARVED_SECONDS = 4000, 1000, 3, 0.3
SYNC_FILE_RANGE_WRITE = 2
CORES = sorted(os.sched_getaffinity(0))


def one_round(cluster, here, there):
    def hog():
        os.sched_setaffinity(0, CORES[:1]), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        limit = time.time() + 5
        while struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4)))[0] > SHORT and time.time() < limit:
            time.sleep(0.00002)
        limit = time.time() + STARVED_SECONDS
        while time.time() < limit:
            pass

    def store():
        libc.sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE)
        # Each fault takes the lock ahead of the line, and then wakes one more of those who wait.
        for _ in range(20):
            map.store(0, b"s"), libc.madvise(ctypes.c_void_p(map.at), ctypes.c_size_t(PAGE), mmap.MADV_DONTNEED)
    save(there, b"a" * LONG)
    file, (out, pipe) = os.open(here, os.O_RDWR), os.pipe()
    (map := Map(file, LONG)).store(0, b"s")
    count = os.splice(file, pipe, LONG, offset_src=0)
    [os.sched_setaffinity(guard, CORES[:1]) for guard in common.children_of(cluster.processes[0].pid)]
    hogger = in_child(hog)
    time.sleep(0.05), [cluster.signal(node, signal.SIGSTOP) for node in (1, 2)]
    cutter, _, storer = in_background(lambda: os.ftruncate(file, SHORT)), time.sleep(0.05), in_background(store)
    time.sleep(0.05), [cluster.signal(node, signal.SIGCONT) for node in (1, 2)]
    cutter.join(), storer.join(), os.waitpid(hogger, 0)
    return os.read(out, count)


def starved_guard(cluster, a, b, c):
    os.sched_setaffinity(0, CORES[1:] or CORES)
    zeroes = [one_round(cluster, f"{a}{number}", f"{b}{number}").count(0) for number in range(ROUNDS)]
    return any(zeroes), f"so many of the spliced bytes are zeroes: {zeroes}"


main([starved_guard])
