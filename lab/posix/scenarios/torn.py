"""The kernel marks an inode's attributes valid before it has stored them. No call may look in between.

The gap lasts for well under a microsecond. The first two scenarios aim at it, and need idle cores to hit it. The
others check, on any machine, that the two conditions which open it never arise.
"""

import ctypes
import itertools
import os
import random
import signal
import struct
import threading

from scenario import *

SECONDS = float(os.environ.get("TORN_SECONDS", 2))
FOLLOWERS = 3
TIMEOUT_SECONDS = 0.05
# Longer than a manager withholds tokens after one change, and than the mount withholds timeouts.
SETTLING_SECONDS = 0.4


def size_by_fstat(descriptor):
    return os.fstat(descriptor).st_size


def size_by_seek(descriptor):
    return os.lseek(descriptor, 0, os.SEEK_END)


def size_in_kernel(descriptor):
    """The kernel's own copy, for which it asks nobody."""
    empty_path, dont_sync, size_field, found = 0x1000, 0x4000, 0x200, ctypes.create_string_buffer(256)
    equal(ctypes.CDLL(None).statx(descriptor, b"", empty_path | dont_sync, size_field, found), 0)
    return struct.unpack_from("Q", found, 40)[0]


def aim(a, b, files, looks_before):
    """After each change, a leader asks. The followers look at about the time at which its answer arrives."""
    readers = [os.open(b / str(number), os.O_WRONLY | os.O_CREAT) for number in range(files)]
    writers = [os.open(a / str(number), os.O_WRONLY) for number in range(files)]
    turn, delay = multiprocessing.RawValue("q", 0), multiprocessing.RawValue("d", 0.0002)
    followed, wrong = multiprocessing.RawArray("q", FOLLOWERS), multiprocessing.RawArray("q", FOLLOWERS)

    def follow(me):
        look = size_by_fstat if me else size_by_seek
        while (size := turn.value) >= 0:
            if size == followed[me]:
                os.sched_yield()
                continue
            at = time.perf_counter() + delay.value * random.uniform(0.75, 1.05)
            while time.perf_counter() < at:
                pass
            wrong[me] += look(readers[size % files]) != size
            followed[me] = size

    followers, end = [start(follow, me) for me in range(FOLLOWERS)], time.monotonic() + SECONDS
    try:
        for size in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count(1)):
            for _ in range(looks_before):
                os.fstat(readers[size % files])
            os.ftruncate(writers[size % files], size)
            turn.value, began = size, time.perf_counter()
            equal(size_by_fstat(readers[size % files]), size)
            delay.value *= 1.02 if time.perf_counter() - began > delay.value else 0.98
            while min(followed) < size and all(follower.is_alive() for follower in followers):
                os.sched_yield()
    finally:
        turn.value = -1
        finish(*followers)
        for descriptor in readers + writers:
            os.close(descriptor)
    assert not any(wrong), f"{sum(wrong)} of {size * FOLLOWERS} looks gave an old size"


@scenario
def no_call_overtakes_the_first_answer_after_a_change(a, b, *_):
    aim(a, b, files=400, looks_before=0)


@scenario
def nor_while_an_earlier_timeout_is_running(a, b, *_):
    aim(a, b, files=1, looks_before=7)


def is_stopped(process):
    """A signal reaches one thread first. The others run on until that thread has had a core."""
    states = set()
    for thread in Path(f"/proc/{process}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            states.add((thread / "stat").read_text().rpartition(")")[2].split()[0])
    return states == {"T"}


def needs_the_node(call):
    node, thread = fault("none", 1), threading.Thread(target=call)
    os.kill(node, signal.SIGSTOP)
    try:
        time.sleep(0.005)
        eventually(lambda: is_stopped(node))
        thread.start()
        thread.join(0.1)
        return thread.is_alive()
    finally:
        os.kill(node, signal.SIGCONT)
        thread.join()


@root_scenario
def an_answer_that_changes_the_kernels_copy_has_no_timeout(a, b, *_):
    with opened(b / "f", "wb") as file:
        for size in range(1, 4):
            os.truncate(a / "f", size)
            time.sleep(SETTLING_SECONDS)
            equal(size_by_fstat(file.fileno()), size)
            assert needs_the_node(lambda: os.fstat(file.fileno()))

        def is_cached():
            for _ in range(20):
                os.fstat(file.fileno())
            return not needs_the_node(lambda: os.fstat(file.fileno()))

        eventually(is_cached)


@root_scenario
def the_kernels_copy_does_not_change_while_a_timeout_is_running(a, b, *_):
    for name in map(str, range(5)):
        began = time.monotonic()
        with opened(b / name, "wb") as file:
            os.truncate(a / name, 1)
            equal(size_by_fstat(file.fileno()), 1)
            # The kernel's clock is coarse.
            assert size_in_kernel(file.fileno()) == 0 or time.monotonic() - began > TIMEOUT_SECONDS - 0.01
            equal(size_by_seek(file.fileno()), 1)


main()
