"""The kernel marks an inode's attributes valid before it has stored them. No call may look in between.

The gap lasts for well under a microsecond. The first two scenarios aim at it, and need idle cores to hit it. The
last checks, on any machine, that no timeout ever opens it.
"""

import itertools
import os
import random

from scenario import *

SECONDS = float(os.environ.get("TORN_SECONDS", 2))
FOLLOWERS = 3


def size_by_fstat(descriptor):
    return os.fstat(descriptor).st_size


def size_by_seek(descriptor):
    return os.lseek(descriptor, 0, os.SEEK_END)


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


main()
