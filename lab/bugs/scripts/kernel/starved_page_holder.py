"""A page stays locked until the thread that asked for it gets a core. Whoever is about to clear its end waits that long.

One machine cuts a file back while a program on another asks for its last page, and then gets no core. The guard's thread that
has brought the new size waits for that page, and then gets no core either. Meanwhile the first machine appends.
Exits 1 if the appended bytes are then spliced as zeroes.
"""
import ctypes, mmap
from common import *

LONG, SHORT, ROUNDS = 12000, 6000, 6
CORES = sorted(os.sched_getaffinity(0))
# The last core may take the disk's interrupts.
TAKEN = CORES[len(CORES) // 2 - 1]


def start(action):
    if not (pid := os.fork()):
        try:
            action()
        finally:
            os._exit(0)
    return pid


def take_core():
    os.sched_setaffinity(0, [TAKEN]), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    end = time.monotonic() + 1.1
    while time.monotonic() < end:
        pass


def threads_waiting_for_pages(node):
    """Those of the guard's that are asking for attributes."""
    for task in (task for child in children_of(node) for task in Path(f"/proc/{child}/task").iterdir()):
        try:
            if "truncate_pagecache" in (task / "stack").read_text():
                yield int(task.name)
        except OSError:
            pass


def one_round(cluster, name):
    """Returns whether the steps came in the intended order, and the bytes that were spliced."""
    here, there, node = Path(cluster.mounts[0], name), Path(cluster.mounts[1], name), cluster.processes[0]
    there.write_bytes(b"a" * LONG)
    file, writer, (out, pipe) = os.open(here, os.O_RDONLY), os.open(there, os.O_WRONLY | os.O_APPEND), os.pipe()
    pages = mmap.mmap(file, LONG, prot=mmap.PROT_READ)
    pages.madvise(mmap.MADV_RANDOM)
    node.send_signal(signal.SIGSTOP)
    others = [start(lambda: (os.sched_setaffinity(0, [TAKEN]), pages[SHORT - 1])), start(lambda: os.ftruncate(writer, SHORT))]
    time.sleep(0.1)
    others.append(start(take_core))
    time.sleep(0.02)
    node.send_signal(signal.SIGCONT)
    time.sleep(0.15)
    clearers = list(threads_waiting_for_pages(node.pid))
    appender = start(lambda: (os.write(writer, b"a" * (LONG - SHORT)), os.fsync(writer)))
    time.sleep(0.6)
    for thread in clearers:
        ctypes.CDLL(None).sched_setaffinity(thread, TAKEN // 8 + 8, (1 << TAKEN).to_bytes(TAKEN // 8 + 8, "little"))
    os.sched_setaffinity(others[0], set(CORES) - {TAKEN})
    os.waitpid(appender, 0)
    count = os.splice(file, pipe, LONG, offset_src=0)
    for pid in others:
        os.waitpid(pid, 0)
    time.sleep(0.1)
    return bool(clearers), os.read(out, count)


def case(cluster):
    if len(CORES) < 2:
        return not_set_up()
    for number in range(ROUNDS):
        was_in_order, spliced = one_round(cluster, f"file-{number}")
        say(f"{spliced.count(0)} of {len(spliced)} bytes are zeroes; the guard was{'' if was_in_order else ' not'} waiting for the page")
        if 0 in spliced:
            return 1
    return 0


judge(case, 3, "--capacity", "256MiB")
