"""A program's first thread punches holes in a file, while a second waits in `epoll_wait`. There is no fault.

Another program keeps sending it `SIGWINCH`, for which it has no handler. Exits 1 if the wait ends with `EINTR`.
"""
from kernel_cases import *

PUNCH_HOLE, SECONDS = 3, 3
PUNCHES, FAILED_WAITS = range(2)


def judge(path, access):
    def wait():
        poll, event = select.epoll(), ctypes.create_string_buffer(16)
        while True:
            shared[FAILED_WAITS] += libc.epoll_wait(poll.fileno(), event, 1, 100) < 0

    def punch():
        file, _, end = os.open(path, access), in_background(wait), time.monotonic() + SECONDS
        while time.monotonic() < end and libc.fallocate(file, PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(PAGE)) == 0:
            shared[PUNCHES] += 1
    save(path, b"a" * MIB)
    shared = memoryview(mmap.mmap(-1, PAGE)).cast("Q")
    # A process of its own, so that no third thread takes the signals.
    puncher = in_child(punch)
    while not os.waitpid(puncher, os.WNOHANG)[0]:
        os.kill(puncher, signal.SIGWINCH), time.sleep(0.0003)
    return shared[FAILED_WAITS] > 0, f"{shared[FAILED_WAITS]} waits failed during {shared[PUNCHES]} punches"


def caught(cluster, a, b, c):
    return judge(a, os.O_RDWR)


def uncaught(cluster, a, b, c):
    """A control. This file cannot be mapped, so the guard traces no call."""
    return judge(a, os.O_WRONLY)


main([caught, uncaught])
