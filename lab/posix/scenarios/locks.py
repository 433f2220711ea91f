"""`flock` and `fcntl` locks, between nodes and through their deaths."""

import fcntl
import os
import signal
import struct

from scenario import *

FAMILIES = (fcntl.flock, fcntl.lockf)


def is_free(path, family, *range):
    """Tries in a process of its own, because a process's `fcntl` locks are all one owner's."""

    def attempt():
        with contextlib.suppress(BlockingIOError), opened(path) as file:
            family(file, fcntl.LOCK_EX | fcntl.LOCK_NB, *range)
            family(file, fcntl.LOCK_UN)
            return
        sys.exit(3)

    process = start(attempt)
    process.join()
    return {0: True, 3: False}[process.exitcode]


def hold(paths, family):
    held = Event()

    def holder():
        files = [opened(path) for path in paths]
        for file in files:
            family(file, fcntl.LOCK_EX)
        held.set()
        signal.pause()

    process = start(holder)
    assert held.wait(WAIT_SECONDS_MAX)
    return process


def end(process):
    process.kill()
    process.join()


@scenario
def a_lock_keeps_a_counter_right(*dirs):
    def count(dir, family):
        for _ in range(30):
            with opened(dir / family.__name__) as file:
                family(file, fcntl.LOCK_EX)
                os.pwrite(file.fileno(), b"%d" % (int(file.read()) + 1), 0)
                family(file, fcntl.LOCK_UN)

    for family in FAMILIES:
        (dirs[0] / family.__name__).write_text("0")
        together(lambda dir: count(dir, family), dirs * 2)
        equal((dirs[0] / family.__name__).read_text(), str(60 * len(dirs)))


@scenario
def ranges_and_families_are_kept_apart(a, b, *_):
    (a / "f").touch()
    with opened(a / "f") as file, opened(b / "f") as other:
        fcntl.lockf(file, fcntl.LOCK_EX, 100, 0)
        fcntl.lockf(file, fcntl.LOCK_UN, 10, 40)
        for dir in (a, b):
            equal([is_free(dir / "f", fcntl.lockf, 1, at) for at in (39, 40, 49, 50, 99, 100)], [0, 1, 1, 0, 0, 1])
            assert is_free(dir / "f", fcntl.flock)
        found = fcntl.fcntl(other, fcntl.F_GETLK, struct.pack("hhqqi", fcntl.F_RDLCK, 0, 45, 0, 0))
        equal(struct.unpack("hhqqi", found), (fcntl.F_WRLCK, 0, 50, 50, 0))
        fcntl.flock(file, fcntl.LOCK_SH)
        fcntl.flock(other, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert not is_free(b / "f", fcntl.flock)
    assert is_free(b / "f", fcntl.lockf)


@scenario
def a_lock_that_went_with_its_descriptor_can_be_taken_at_once_on_that_node(a, *_):
    (a / "f").touch()
    for family in FAMILIES * 200:
        with opened(a / "f") as file:
            family(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


@scenario
def a_lock_of_an_open_file_description_goes_with_its_last_close(a, b, *_):
    (a / "f").touch()
    with opened(a / "f") as file:
        fcntl.fcntl(file, 37, struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0))  # F_OFD_SETLK
        os.close(os.dup(file.fileno()))
        assert not is_free(b / "f", fcntl.lockf)
    eventually(lambda: is_free(b / "f", fcntl.lockf))


@scenario
def a_wait_for_a_lock_can_be_interrupted_or_killed(a, b, c, *_):
    def wait(family):
        signal.signal(signal.SIGALRM, lambda *_: os._exit(0))
        with opened(b / "f") as file:
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            family(file, fcntl.LOCK_EX)
        sys.exit(1)

    (a / "f").touch()
    for family in FAMILIES:
        holder = hold([a / "f"], family)
        finish(start(wait, family))
        waiter = start(lambda: family(opened(b / "f"), fcntl.LOCK_EX))
        time.sleep(0.3)
        end(waiter)
        end(holder)
        eventually(lambda: is_free(c / "f", family))


@scenario
def locks_survive_their_managers_but_not_their_holders(a, b, *_):
    # Enough directories that every node manages some.
    names = [f"{number}/f" for number in range(30)]
    for name in names:
        (a / name).parent.mkdir()
        (a / name).touch()
    holders = [hold([a / name for name in names], family) for family in FAMILIES]
    with down(2):
        assert not any(is_free(b / name, family) for name in names for family in FAMILIES)
    with down(0):
        eventually(lambda: all(is_free(b / name, family) for name in names for family in FAMILIES))
        for holder in holders:
            end(holder)


@scenario
def two_upgrades_do_not_wait_for_each_other_for_ever(a, b, *_):
    def upgrade(dir, family, mine, theirs):
        with opened(dir / "f") as file:
            family(file, fcntl.LOCK_SH)
            mine.set()
            assert theirs.wait(WAIT_SECONDS_MAX)
            signal.alarm(WAIT_SECONDS_MAX)
            try:
                family(file, fcntl.LOCK_EX)
            except OSError as error:
                sys.exit(error.errno)

    (a / "f").touch()
    for family, expected in (fcntl.flock, [0, 0]), (fcntl.lockf, [0, errno.EDEADLK]):
        for other in a, b:
            first, second = Event(), Event()
            processes = [start(upgrade, a, family, first, second), start(upgrade, other, family, second, first)]
            for process in processes:
                process.join()
            equal(sorted(process.exitcode for process in processes), expected)


@scenario
def a_lost_lock_stops_new_descriptors_and_child_processes_too(a, b, *_):
    for family in FAMILIES:
        here, there = a / family.__name__, b / family.__name__
        here.write_text("first")
        file = opened(here)
        family(file, fcntl.LOCK_EX)
        with down(0, by="pause"), opened(there) as successor:
            family(successor, fcntl.LOCK_EX)
            successor.write(b"fresh")
        with fails("EIO"):
            here.write_text("stale")
        with fails("EIO"):
            os.truncate(here, 0)
        sh(f"! echo stale >> {here}")
        # Closing this would release a `lockf` lock, so it stays open to the end.
        with opened(here) as again:
            with fails("EIO"):
                again.write(b"stale")
            if family is fcntl.lockf:
                with fails("EIO"):
                    again.read()
        equal(there.read_text(), "fresh")
        with fails("EIO"):
            file.close()
        eventually(lambda: subprocess.run(["truncate", "-s0", here], stderr=subprocess.DEVNULL).returncode == 0)


main()
