"""Before Linux 6.16, write-backs are late beside a job that is short of processor time. These need a single core."""

import contextlib
import ctypes
import fcntl
import functools
import os
import random
import time
from pathlib import Path

from mappings import PAGE, Mapping, checked, libc
from scenario import Event, down, equal, finish, main, opened, scenario, start, together

FTRUNCATE, FALLOCATE, PUNCH_HOLE = "77", "285", 3
SIZE, TRIES = 2 * PAGE, 6


def compute(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end:
        pass


@contextlib.contextmanager
def running(*works):
    processes = [start(it) for it in works]
    try:
        yield processes
    finally:
        for process in processes:
            process.kill(), process.join()


@contextlib.contextmanager
def slow_job(call, number):
    """Gives a function that has a job of low priority make `call`. That returns once the job has its answer, and is
    waiting for the core. It runs `meanwhile` while the job is asleep in the call with this `number`."""
    go, done = Event(), Event()

    def work():
        go.wait(), os.nice(19), compute(0.001), call(), done.set(), time.sleep(1e6)

    def is_asleep():
        return Path(f"/proc/{job.pid}/syscall").read_text().split()[0] == number

    def begin(meanwhile=lambda: None):
        go.set()
        while not is_asleep() and not done.is_set():
            time.sleep(0.0002)
        meanwhile()
        while is_asleep():
            time.sleep(0.0002)
        return done

    with running(work) as (job,):
        yield begin


def mapped(file):
    mapping = Mapping(file.fileno(), SIZE, writable=True)
    mapping.load(0, 1)
    return mapping


def slow_truncation(file):
    return slow_job(lambda: file.truncate(SIZE), FTRUNCATE)


def punch(file):
    checked(libc.fallocate(file.fileno(), PUNCH_HOLE, *map(ctypes.c_long, (PAGE // 2, PAGE))))


def busy_scenario(function):
    """It is given several new files in turn, by their paths on each machine. Two renders want the core meanwhile."""
    @functools.wraps(function)
    def run(*dirs):
        with running(*[lambda: compute(1e6)] * 2):
            for number in range(TRIES):
                (dirs[1] / str(number)).write_bytes(b"D" * SIZE)
                function(*(it / str(number) for it in dirs))
    return scenario(run)


@busy_scenario
def a_late_write_back_undoes_no_other_machines_store(a, b, c):
    """N675."""
    with opened(a) as own, opened(b) as other, slow_truncation(own) as truncate:
        one, two = mapped(own), mapped(other)
        one.store(0, b"1"), two.store(100, b"2")
        truncate(meanwhile=one.__exit__)
        two.sync(), os.fsync(own.fileno()), two.__exit__()
    equal(c.read_bytes()[:101:100], b"12")


@busy_scenario
def an_unlock_waits_for_a_late_write_back(a, b, _):
    """N680."""
    with (
        opened(a) as own, slow_truncation(own) as truncate, mapped(own) as mapping,
        opened(f"{a}.lock", "ab") as lock, opened(f"{b}.lock") as next_lock, opened(b, "rb") as reader,
    ):
        fcntl.flock(lock, fcntl.LOCK_EX)
        mapping.store(PAGE, b"1"), truncate(), mapping.store(0, b"2")
        fcntl.flock(lock, fcntl.LOCK_UN), fcntl.flock(next_lock, fcntl.LOCK_EX)
        equal(reader.read(1), b"2")


@busy_scenario
def no_store_is_dropped_beside_a_slow_jobs_truncations(a, b, _):
    """N681."""
    def resize():
        os.nice(19)
        with opened(a) as file:
            while True:
                file.truncate(SIZE + random.randrange(3) * 3000), time.sleep(random.random() / 50)

    def store(path, at, syncs):
        with opened(path) as file, mapped(file) as mapping:
            end = time.monotonic() + 1
            while time.monotonic() < end:
                mapping.store(random.randrange(2) * PAGE + at, random.randbytes(1))
                syncs and mapping.sync()
                time.sleep(random.random() / (100 if syncs else 1000))

    with running(resize):
        together(store, [a, b, b], [0, 128, 256], [True, True, False])


@busy_scenario
def a_write_back_brings_no_bytes_of_a_hole_back(a, b, _):
    """N676."""
    with opened(a) as own, slow_job(lambda: punch(own), FALLOCATE) as begin:
        with mapped(own) as mapping:
            punched = begin()
            mapping.store(0, b"S")
        punched.wait(), os.fsync(own.fileno())
    equal(b.read_bytes(), b"S".ljust(PAGE // 2, b"D") + bytes(PAGE) + b"D" * (PAGE // 2))


@busy_scenario
def the_old_bytes_can_be_stored_into_a_hole_at_once(a, b, _):
    def restore():
        # So that it returns, stores and unmaps before the node learns that the hole has been cleared.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
        with opened(a) as own:
            with mapped(own) as mapping:
                punch(own), mapping.store(0, b"D" * SIZE)
            os.fsync(own.fileno())

    finish(start(restore))
    equal(b.read_bytes().count(b"D"), SIZE)


@busy_scenario
def a_clean_stop_saves_stores_beside_a_slow_job(a, b, _):
    with opened(b) as own, slow_truncation(own) as truncate:
        with mapped(own) as mapping:
            truncate(), mapping.store(0, b"1")
        with down(1, by="stop"):
            equal(a.read_bytes()[:1], b"1")


main()
