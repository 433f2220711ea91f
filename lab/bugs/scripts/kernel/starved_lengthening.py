"""A thread lengthens a file, waits for its old last page, and then gets no core. Meanwhile another machine writes behind the old end.

Newer kernels have that thread clear the page from the old end on. Exits 1 if a sender gets zeroes for the written bytes.
"""
import fcntl, mmap, struct, termios, threading
from common import *

SHORT, LONG, ROUNDS, STARVED_SECONDS = 1000, 4000, 3, 0.4
CORES = sorted(os.sched_getaffinity(0))


def one_round(cluster, name):
    def lengthen():
        os.sched_setaffinity(0, [core])
        os.ftruncate(file, LONG)

    def hog():
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        limit = time.time() + 5
        while struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4)))[0] < LONG and time.time() < limit:
            time.sleep(0.00002)
        limit = time.time() + STARVED_SECONDS
        while time.time() < limit:
            pass
    here, there, core = Path(cluster.mounts[0], name), Path(cluster.mounts[1], name), CORES[len(CORES) // 2 - 1]
    there.write_bytes(b"a" * SHORT)
    file, writer, (out, pipe) = os.open(here, os.O_RDWR), os.open(there, os.O_WRONLY), os.pipe()
    pages = mmap.mmap(file, SHORT)
    pages[0:1] = b"s"
    if (child := os.fork()) == 0:
        try:
            os.sched_setaffinity(0, [core]), hog()
        finally:
            os._exit(0)
    time.sleep(0.1), [cluster.processes[node].send_signal(signal.SIGSTOP) for node in (1, 2)]
    # An `mmap` drops the pages, and keeps a dirty one locked until the truncation has been answered.
    (thread := threading.Thread(target=lengthen)).start(), time.sleep(0.05)
    if (mapper := os.fork()) == 0:
        try:
            mmap.mmap(file, SHORT)
        finally:
            os._exit(0)
    time.sleep(0.05), [cluster.processes[node].send_signal(signal.SIGCONT) for node in (1, 2)], time.sleep(0.1)
    os.pwrite(writer, b"a" * (LONG - SHORT), SHORT), os.fsync(writer)
    count = os.splice(file, pipe, LONG, offset_src=0)
    thread.join(), os.waitpid(child, 0), os.waitpid(mapper, 0)
    return os.read(out, count)


def case(cluster):
    for number in range(ROUNDS):
        spliced = one_round(cluster, f"file-{number}")
        say(f"{spliced.count(0)} of {len(spliced)} bytes are zeroes")
        if 0 in spliced:
            return 1
    return 0


judge(case, 3, "--capacity", "256MiB")
