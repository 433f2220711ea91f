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
        # If the kernel were given timeouts, they would run out, and then only the directory's would be renewed.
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


@real_time_scenario
def a_late_answer_from_a_node_that_has_since_stopped_leaves_nothing_stale(a, b, *_):
    """The lookers are real-time too, so the share of the core that Linux keeps for other programs is not theirs."""
    core, node = max(os.sched_getaffinity(0)), fault("none", 1)
    changed, stale = multiprocessing.RawValue("i", 0), multiprocessing.Array("i", 2)
    ready, asking, hogging = multiprocessing.Barrier(3), Event(), Event()

    def take_core(priority):
        os.sched_setaffinity(0, [core])
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))

    def look(index, path, has_changed):
        file = os.open(path, os.O_RDONLY)
        # Long enough for a node that gave timeouts to trust the kernel's copy with one, and for that to run out.
        for _ in range(20):
            has_changed(file)
            time.sleep(0.02)
        time.sleep(0.2)
        ready.wait(WAIT_SECONDS_MAX)
        asking.wait()
        take_core(1)
        has_changed(file)
        stale[index] = changed.value and not has_changed(file)

    def hog():
        take_core(2)
        hogging.set()
        limit = time.monotonic() + WAIT_SECONDS_MAX
        while not changed.value and time.monotonic() < limit:
            pass

    (a / "f").touch()
    (a / "d").mkdir(0o755)
    lookers = [
        start(look, 0, b / "f", lambda file: os.fstat(file).st_size),
        start(look, 1, b / "d", lambda dir: os.fstat(dir).st_mode & 0o777 == 0o700),
    ]
    ready.wait(WAIT_SECONDS_MAX)
    os.kill(node, signal.SIGSTOP)
    try:
        time.sleep(0.005)
        asking.set()
        time.sleep(0.05)
        rival = start(hog)
        assert hogging.wait(WAIT_SECONDS_MAX)
    finally:
        os.kill(node, signal.SIGCONT)
    time.sleep(0.05)
    with down(1, by="pause"):
        grow(a)
        (a / "d").chmod(0o700)
        changed.value = 1
        time.sleep(0.3)
    finish(rival, *lookers)
    equal(list(stale), [0, 0])


main()
