"""The kernel pads a file's last page with zeroes. With no fault, they must never pass for contents.

No file here ever has a zero in it, or a hole.
"""

import os
import random

from scenario import *

SECONDS = float(os.environ.get("ZEROES_SECONDS", 2))


@contextlib.contextmanager
def sending(path, others=(), prepare=lambda: None, senders=2):
    """Meanwhile some programs send the end of the file again and again, and others repeat the `others`."""
    done, zeroes = multiprocessing.RawValue("i", 0), multiprocessing.RawValue("i", 0)

    def send():
        prepare()
        (reader, writer), end = os.pipe(), 0
        with opened(path, "rb") as file:
            while not done.value:
                start = max(0, end - 2000)
                count = os.sendfile(writer, file.fileno(), start, 16384)
                zeroes.value += count > 0 and 0 in os.read(reader, count)
                end = start + count

    def repeat(other):
        while not done.value:
            other()

    programs = [start(send) for _ in range(senders)] + [start(repeat, other) for other in others]
    try:
        yield
    finally:
        done.value = 1
        finish(*programs)
    assert not zeroes.value, f"{zeroes.value} calls gave zeroes"


def for_a_while():
    end = time.monotonic() + SECONDS
    while time.monotonic() < end:
        yield


@scenario
def a_truncation_does_not_clear_bytes_that_are_being_sent(a, b, *_):
    """A pipe holds the page itself, and not a copy."""
    (a / "f").touch()
    with opened(b / "f", "rb") as file, sending(b / "f", [lambda: os.fstat(file.fileno())] * 2, senders=0):
        for turn, _ in enumerate(for_a_while()):
            save(a / "f", b"x" * 4000)
            reader, writer = os.pipe()
            equal(os.sendfile(writer, file.fileno(), 0, 4000), 4000)
            os.truncate((a, b)[turn % 2] / "f", 1000)
            equal(os.read(reader, 4000), b"x" * 4000)
            os.close(reader), os.close(writer)


@scenario
def nor_do_appends_and_truncations_from_all_sides_show_zeroes(a, b, c, *_):
    def append(dir):
        with opened(dir / "f", "ab") as file:
            file.write(b"x" * random.randrange(1, 9000))

    (a / "f").touch()
    resizers = [lambda: append(b), lambda: append(c), lambda: os.truncate(b / "f", 0), lambda: os.utime(b / "f")]
    with sending(b / "f", resizers):
        for _ in for_a_while():
            append(a)
            os.truncate(a / "f", 0)


@scenario
def nor_do_they_hang_a_file_that_is_closed_again_and_again(a, b, c, *_):
    def append(dir):
        with opened(dir / "f", "ab") as file:
            file.write(b"x" * random.randrange(1, 9000))

    def send_for_a_moment():
        (reader, writer), end = os.pipe(), 0
        with opened(b / "f", "rb") as file:
            limit = time.monotonic() + random.uniform(0, 0.02)
            while time.monotonic() < limit:
                start = max(0, end - 2000)
                count = os.sendfile(writer, file.fileno(), start, 16384)
                assert not count or 0 not in os.read(reader, count)
                end = start + count
        os.close(reader), os.close(writer)
        time.sleep(random.uniform(0, 0.01))

    (a / "f").touch()
    resizers = [lambda: append(c), lambda: os.truncate(b / "f", 0), lambda: os.utime(b / "f")]
    with sending(b / "f", resizers + [send_for_a_moment] * 2, senders=0):
        for _ in for_a_while():
            append(a)
            os.truncate(a / "f", 0)


@scenario
def nor_does_a_file_that_two_machines_shorten_at_once(a, b, *_):
    (a / "f").touch()
    asked, answered = multiprocessing.Semaphore(0), multiprocessing.Semaphore(0)

    def shorten_here():
        if asked.acquire(timeout=0.1):
            random.choice([lambda: os.posix_fallocate(file.fileno(), 0, 1000), lambda: file.truncate(5000)])()
            answered.release()

    with opened(b / "f") as file, sending(b / "f", [shorten_here]):
        for _ in for_a_while():
            save(a / "f", b"x" * 20_000)
            asked.release()
            os.truncate(a / "f", 5000)
            assert answered.acquire(timeout=WAIT_SECONDS_MAX)


@real_time_scenario
def nor_does_a_sender_that_loses_its_core_in_the_middle_of_a_call(a, b, *_):
    core = max(os.sched_getaffinity(0))
    is_hogging = multiprocessing.Semaphore(0)

    def hog():
        os.sched_setaffinity(0, [core])
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        time.sleep(random.uniform(0.01, 0.02))
        is_hogging.release()
        limit = time.monotonic() + 0.015
        while time.monotonic() < limit:
            pass

    (a / "f").write_bytes(b"x")
    with opened(a / "f", "ab") as log, sending(b / "f", [hog], lambda: os.sched_setaffinity(0, [core]), senders=8):
        for _ in for_a_while():
            assert is_hogging.acquire(timeout=WAIT_SECONDS_MAX)
            log.write(b"x" * 10)
            os.fsync(log.fileno())


main()
