"""A caller that has been answered, but gets no core until another node has made the answer false."""

import os
import signal

from scenario import *

# Longer than any timeout that is counted from the answer, and shorter than a lease.
STARVING_SECONDS = 0.6


def starve(a, b, has_changed, change, prepare=lambda: None):
    """`has_changed` runs in a new directory on node 1, and is answered just before `change` is made."""
    core, node = max(os.sched_getaffinity(0)), fault("none", 1)

    def look():
        os.chdir(b / turn)
        state = prepare()
        # The kernel's timeouts run out, and then only the directory's is renewed.
        time.sleep(0.2)
        os.sched_setaffinity(0, [core])
        os.stat(".")
        os.kill(node, signal.SIGSTOP)
        time.sleep(0.005)
        asking.set()
        has_changed(state)
        while not changed.value:
            pass
        assert has_changed(state)

    def hog():
        os.sched_setaffinity(0, [core])
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        hogging.set()
        limit = time.monotonic() + STARVING_SECONDS
        while time.monotonic() < limit:
            pass

    for turn in map(str, range(3)):
        asking, hogging, changed = Event(), Event(), multiprocessing.RawValue("i", 0)
        (a / turn).mkdir()
        (a / turn / "f").touch()
        looker = start(look)
        try:
            assert asking.wait(WAIT_SECONDS_MAX)
            time.sleep(0.05)
            rival = start(hog)
            assert hogging.wait(WAIT_SECONDS_MAX)
        finally:
            os.kill(node, signal.SIGCONT)
        time.sleep(STARVING_SECONDS / 2)
        change(a / turn)
        changed.value = 1
        finish(rival, looker)


def grow(dir):
    os.truncate(dir / "f", 1)


@real_time_scenario
def a_late_answer_leaves_no_stale_size_of_an_open_file(a, b, *_):
    starve(a, b, lambda file: os.fstat(file).st_size, grow, prepare=lambda: os.open("f", os.O_WRONLY))


@real_time_scenario
def a_late_answer_leaves_no_stale_size_of_a_file_that_is_new_to_the_kernel(a, b, *_):
    starve(a, b, lambda _: os.stat("f").st_size, grow)


@real_time_scenario
def a_late_answer_does_not_hide_a_new_name(a, b, *_):
    starve(a, b, lambda _: os.access("new", os.F_OK), lambda dir: (dir / "new").touch())


@real_time_scenario
def a_late_answer_does_not_bring_back_an_old_name(a, b, *_):
    starve(a, b, lambda _: not os.access("f", os.F_OK), lambda dir: (dir / "f").unlink(), prepare=lambda: os.stat("f"))


main()
