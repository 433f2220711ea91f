"""A caller that has been answered, but gets no core until another node has made the answer false."""

import itertools
import os
import signal

from actors import Actor
from scenario import *

# Longer than any timeout that is counted from the answer, and shorter than a lease.
STARVING_SECONDS = 0.6


def hog(core, hogging):
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    hogging.set()
    limit = time.monotonic() + STARVING_SECONDS
    while time.monotonic() < limit:
        pass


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

    for turn in map(str, range(3)):
        asking, hogging, changed = Event(), Event(), multiprocessing.RawValue("i", 0)
        (a / turn).mkdir()
        (a / turn / "f").touch()
        looker = start(look)
        try:
            assert asking.wait(WAIT_SECONDS_MAX)
            time.sleep(0.05)
            rival = start(hog, core, hogging)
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
def a_late_answer_does_not_move_a_directory_back(a, b, *_):
    """The kernel moves a directory to wherever a lookup finds it. Only `..` shows that, since any walk to it mends it."""
    (a / "new").mkdir()
    mover, held = os.getpid(), multiprocessing.RawValue("i", 0)

    def prepare():
        held.value = 0
        (a / Path.cwd().name / "shot").mkdir()
        # So that this busy directory's attributes get a timeout, and the starved request is the lookup.
        for _ in range(40):
            os.stat(".")

    def has_moved(_):
        if not held.value:
            return os.path.exists("shot")
        return os.path.samefile(f"/proc/{mover}/fd/{held.value}/..", b / "new")

    def move(dir):
        (dir / "shot").rename(a / "new" / dir.name)
        held.value = os.open(b / "new" / dir.name, os.O_PATH)

    starve(a, b, has_moved, move, prepare)


@real_time_scenario
def a_late_answer_does_not_bring_back_an_old_mode(a, b, *_):
    has_asked = multiprocessing.RawValue("i", 0)

    def touch(_):
        os.utime("f")
        has_asked.value = 1
        return True

    def knock(dir):
        os.chdir(dir)
        os.setresgid(NOBODY, 0, 0)
        os.setresuid(NOBODY, 0, 0)
        while not has_asked.value:
            assert not os.access("f", os.R_OK)

    def shut_out(dir):
        (dir / "f").chmod(0o600)
        finish(*(start(knock, b / dir.name) for _ in range(2)))

    def prepare():
        has_asked.value = 0
        # So that the name and its directory get timeouts, and the starved request is the change.
        for _ in range(40):
            os.stat("f")

    starve(a, b, touch, shut_out, prepare)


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


@real_time_scenario
def a_mapping_reaches_all_that_has_been_seen_of_a_write_that_has_not_returned(_, b, *__):
    core, node, size = max(os.sched_getaffinity(0)), fault("none", 1), 3 << 12
    looks = [
        "os.fstat(f).st_size",
        "os.stat(name).st_size",
        "os.lseek(f, 0, os.SEEK_END)",
        f"len(os.pread(f, {size}, 0))",
        f"len(os.pread(writable, {size}, 0))",
        f"len(os.pread(direct, {size}, 0))",
    ]
    missed = []
    for turn, (flag, look) in enumerate(itertools.product(["0", "os.O_DIRECT"], looks)):
        name, hogging = f"name = '{turn}'", Event()
        with Actor(b, name, f"f = os.open(name, O_WRONLY | O_CREAT | {flag})") as writer, Actor(b, name) as reader:
            writer.does(f"os.sched_setaffinity(0, [{core}])")
            reader.does("f, writable, direct = (os.open(name, it) for it in (O_RDONLY, O_RDWR, os.O_DIRECT))")
            reader.does(f"m = Mapping(f, {size})")
            # After this, the kernel sends a write with no question before it.
            writer.does("os.write(f, b'x')")
            os.kill(node, signal.SIGSTOP)
            try:
                writer.begins(f"os.pwrite(f, b'x' * {size}, 0)")
                time.sleep(0.05)
                rival = start(hog, core, hogging)
                assert hogging.wait(WAIT_SECONDS_MAX)
            finally:
                os.kill(node, signal.SIGCONT)
            time.sleep(0.05)
            reader.begins(f"{look}, m.load(0, {size}).count(b'x')")
            seen, reached = reader.answer()
            missed += [(flag, look, seen, reached)] * (reached < seen)
            rival.kill()
            equal(writer.answer(), size)
    equal(missed, [])


main()
