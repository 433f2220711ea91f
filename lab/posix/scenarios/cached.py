"""With --cached-reads, large files that are not changing are read through the kernel's page cache. No read may be stale or torn for that.

Each version of a file is one byte value repeated, and later versions have larger values.
"""

import ctypes
import fcntl
import mmap
import os
import random
import signal
import socket

from scenario import *

ROUNDS = int(os.environ.get("CACHED_ROUNDS", 4))
# The most that one read is promised to see one version of.
BYTES = 1020 * 1024
libc = ctypes.CDLL(None, use_errno=True)
libc.pread.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long]


def cached_scenario(function):
    """Only a node that may read kernel stacks uses the page cache."""
    try:
        if Path("/proc/self/stack").read_text():
            return scenario(function)
    except OSError:
        pass
    print(f"SKIPPED {function.__name__}: needs root", file=sys.stderr)


def version(number, size=BYTES):
    return bytes([number]) * size


def read(descriptor):
    """Python itself would repeat a call that has failed with EINTR."""
    buffer = ctypes.create_string_buffer(BYTES)
    count = libc.pread(descriptor, buffer, BYTES, 0)
    assert count >= 0, os.strerror(ctypes.get_errno())
    return buffer.raw[:count]


def number_of(data):
    assert data == version(data[0], len(data)), f"one read saw the versions {sorted(set(data))}"
    return data[0]


def has_pages(file):
    with mmap.mmap(file.fileno(), BYTES, access=mmap.ACCESS_COPY) as mapping:
        first, present = ctypes.c_char.from_buffer(mapping), ctypes.create_string_buffer(BYTES // mmap.PAGESIZE)
        equal(libc.mincore(ctypes.byref(first), ctypes.c_size_t(BYTES), present), 0)
        del first
    return any(page & 1 for page in present.raw)


def opened_cached(path):
    """A file counts as quiet a moment after its last change."""

    def attempt():
        attempt.file = opened(path, "rb")
        read(attempt.file.fileno())
        return has_pages(attempt.file) or attempt.file.close()

    eventually(attempt)
    return attempt.file


def evict_second_half(descriptor):
    os.posix_fadvise(descriptor, BYTES // 2, 0, os.POSIX_FADV_DONTNEED)


@cached_scenario
def pages_that_outlast_a_close_are_used_only_for_the_same_version(a, b, *_):
    """The time never changes, or the kernel would drop the pages by itself."""
    (a / "f").write_bytes(version(1))
    os.utime(a / "f", (0, 0))
    opened_cached(b / "f").close()

    def are_kept():
        with opened(b / "f", "rb") as file:
            return has_pages(file) or not read(file.fileno())

    eventually(are_kept)
    for number, dir in enumerate([a, b, a], 2):
        save(dir / "f", version(number))
        os.utime(dir / "f", (0, 0))
        with opened_cached(b / "f") as file:
            equal(number_of(read(file.fileno())), number)
        equal(number_of((b / "f").read_bytes()), number)


def overwrite_under_readers(reading, writing):
    """The readers get their descriptor through a socket, so the node has no record of them."""
    for round in range(ROUNDS):
        (writing / str(round)).write_bytes(version(1))
        saved, reads = multiprocessing.RawValue("i", 1), multiprocessing.Semaphore(0)
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)

        def keep_reading(evicts):
            descriptor = socket.recv_fds(theirs, 1, 1)[1][0]
            reads.release()
            while oldest := saved.value:
                if evicts:
                    evict_second_half(descriptor)
                data = read(descriptor)
                number = number_of(data)
                assert number >= oldest, f"version {number} was read after {oldest} had been saved"
                equal(len(data), BYTES)

        readers = [start(keep_reading, evicts) for evicts in (False, False, round % 2 == 1)]
        try:
            with opened_cached(reading / str(round)) as file:
                for _ in readers:
                    socket.send_fds(ours, [b"x"], [file.fileno()])
                    assert reads.acquire(timeout=WAIT_SECONDS_MAX)
            for number in range(2, 8):
                time.sleep(random.uniform(0, 0.03))
                save(writing / str(round), version(number))
                saved.value = number
        finally:
            saved.value = 0
            finish(*readers)


@cached_scenario
def no_read_is_torn_or_stale_when_another_machine_overwrites_the_file(a, b, *_):
    overwrite_under_readers(b, a)


@cached_scenario
def nor_when_this_machine_does(_, b, *__):
    overwrite_under_readers(b, b)


@cached_scenario
def nor_when_several_machines_resize_and_rewrite_it_without_a_pause(a, b, c, *_):
    """Each change leaves the file empty, or one version of the same length throughout."""
    (a / "f").write_bytes(version(1))
    end = time.monotonic() + ROUNDS / 2

    def keep_changing(dir):
        with opened(dir / "f") as file:
            while time.monotonic() < end:
                rewrite = lambda: os.pwrite(file.fileno(), version(random.randrange(1, 256)), 0)
                random.choice([rewrite, rewrite, lambda: os.fsync(file.fileno()), lambda: file.truncate(0)])()

    def keep_reading(file):
        while time.monotonic() < end:
            data = read(file.fileno())
            assert not data or (number_of(data) and len(data) == BYTES), f"{len(data)} bytes of version {data[0]}"

    with opened_cached(b / "f") as on_b, opened_cached(c / "f") as on_c:
        readers = [start(keep_reading, file) for file in (on_b, on_b, on_c)]
        finish(*[start(keep_changing, dir) for dir in (a, b, c)], *readers)


@cached_scenario
def a_cached_read_follows_the_size(a, b, *_):
    (a / "f").write_bytes(version(1))
    with opened_cached(b / "f") as file:
        for dir in a, b:
            os.truncate(dir / "f", 5000)
            equal(read(file.fileno()), version(1, 5000))
            with opened(dir / "f", "ab") as log:
                log.write(version(1, 7000))
            equal(read(file.fileno()), version(1, 12_000))
            equal(file.seek(0, os.SEEK_END), 12_000)


@cached_scenario
def a_node_that_is_frozen_with_its_guard_serves_no_old_bytes(a, b, *_):
    (a / "f").write_bytes(version(1))
    with opened_cached(b / "f") as file:
        node = fault("pause", 1)
        guards = [int(child) for path in Path(f"/proc/{node}/task").glob("*/children") for child in path.read_text().split()]
        try:
            for guard in guards:
                os.kill(guard, signal.SIGSTOP)
            save(a / "f", version(2))
            reader = start(lambda: equal(number_of(read(file.fileno())), 2))
            time.sleep(0.2)
        finally:
            for guard in guards:
                os.kill(guard, signal.SIGCONT)
            fault("resume", 1)
            fault("await-health", 0)
        finish(reader)


@cached_scenario
def a_read_that_is_waiting_for_pages_when_the_lease_ends_is_not_torn(a, b, *_):
    """It may end early. The readers spend nearly all their time waiting for the second half."""
    names, done, reads = [str(name) for name in range(8)], multiprocessing.RawValue("i", 0), multiprocessing.Semaphore(0)

    def keep_reading(name):
        with opened_cached(b / name) as file:
            reads.release()
            while not done.value:
                evict_second_half(file.fileno())
                data = read(file.fileno())
                assert number_of(data) == 1 or len(data) == BYTES
            equal(read(file.fileno()), version(2))

    for name in names:
        (a / name).write_bytes(version(1))
    readers = [start(keep_reading, name) for name in names]
    try:
        assert all(reads.acquire(timeout=WAIT_SECONDS_MAX) for _ in names)
        with down(1, by="pause"):
            for name in names:
                save(a / name, version(2))
    finally:
        done.value = 1
        finish(*readers)


@cached_scenario
def a_cached_read_fails_once_its_lock_is_lost(a, b, *_):
    (a / "f").write_bytes(version(1))
    with opened_cached(b / "f") as locked, opened_cached(b / "f") as other, opened(a / "f") as rival:
        fcntl.lockf(locked, fcntl.LOCK_SH)
        with down(1, by="pause"):
            fcntl.lockf(rival, fcntl.LOCK_EX)
        finish(start(lambda: equal(read(other.fileno()), version(1))))
        for file in locked, other:
            with fails("EIO"):
                file.read(10)


main()
