"""A copy or a mapping must not fail because this machine resizes the file while another shortens it."""

import ctypes
import fcntl
import mmap
import os
import random
import struct
import termios

from scenario import *

SECONDS = float(os.environ.get("RESIZES_SECONDS", 2))
# The file is never shorter, so these bytes can always be loaded.
BYTES_MIN = 100
BYTES_MAX = 40_000
ZERO_RANGE = 16

# Python itself would repeat a call that has failed with EINTR.
libc = ctypes.CDLL(None, use_errno=True)
libc.sendfile.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.POINTER(ctypes.c_long), ctypes.c_size_t]
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]
libc.pwrite.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long]


def sender(descriptor):
    sink = os.open(os.devnull, os.O_WRONLY)
    return lambda: libc.sendfile(sink, descriptor, ctypes.c_long(random.choice([0, any_size()])), BYTES_MAX) >= 0


def loader(descriptor):
    """The kernel reads the mapping for us, and gives an error where a load would give SIGBUS."""
    address = libc.mmap(None, BYTES_MAX, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
    sink = os.memfd_create("sink")
    return lambda: libc.pwrite(sink, address, BYTES_MIN, 0) == BYTES_MIN


def toucher(descriptor):
    address = libc.mmap(None, BYTES_MAX, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
    return lambda: ctypes.string_at(address, BYTES_MIN)


def overwriter(descriptor):
    """Reads another file into a private mapping, whose page the kernel must first fetch."""
    source, address = os.memfd_create("source"), libc.mmap(None, BYTES_MIN, mmap.PROT_WRITE, mmap.MAP_PRIVATE, descriptor, 0)
    os.write(source, b"y" * BYTES_MIN)

    def overwrite():
        libc.madvise(ctypes.c_void_p(address), BYTES_MIN, mmap.MADV_DONTNEED)
        return libc.pread(source, ctypes.c_void_p(address), BYTES_MIN, ctypes.c_long(0)) == BYTES_MIN

    return overwrite


def any_size():
    return random.randrange(BYTES_MIN, random.choice([4000, BYTES_MAX]))


def race(here, there, *resizers, flags=os.O_RDWR, readers=(sender, sender, loader), shorter=any_size):
    """Programs `here` read the file's pages and call the `resizers`, while it is truncated `there`."""
    done = multiprocessing.RawValue("i", 0)

    def read_pages(make_reader):
        with opened(here / "f", "rb") as file:
            read = make_reader(file.fileno())
            while not done.value:
                assert read(), f"a {make_reader.__name__} failed: {os.strerror(ctypes.get_errno())}"

    def resize():
        descriptor = os.open(here / "f", flags)
        while not done.value:
            random.choice(resizers)(descriptor)

    def shorten():
        while not done.value:
            os.truncate(there / "f", shorter())

    (here / "f").write_bytes(b"x" * BYTES_MAX)
    programs = [start(read_pages, reader) for reader in readers] + [start(resize), start(shorten)]
    time.sleep(SECONDS)
    done.value = 1
    finish(*programs)


@scenario
def pages_can_be_read_amid_saved_writes(a, b, *_):
    race(b, a, lambda it: os.pwritev(it, [b"x" * random.randrange(1, 9000)], any_size(), os.RWF_DSYNC))


@scenario
def and_amid_truncations(a, b, *_):
    race(b, a, lambda it: os.ftruncate(it, any_size()))


@scenario
def and_amid_allocations_copies_and_buffered_writes(a, b, *_):
    race(
        b,
        a,
        lambda it: os.posix_fallocate(it, 0, any_size()),
        lambda it: os.copy_file_range(it, it, BYTES_MIN, 0, any_size()),
        lambda it: os.pwrite(it, b"x" * random.randrange(1, 9000), any_size()),
    )


def race_in_the_kernel(here, there, resizer, flags):
    """The kernel goes by its size from before the call, so some fills have to fail. Only root can hide that from a program."""
    in_first_page = lambda: random.randrange(BYTES_MIN, 4000)
    race(here, there, resizer, flags=os.O_WRONLY | flags, readers=(sender, loader, toucher) * 2, shorter=in_first_page)


@root_scenario
def and_amid_appends(a, b, *_):
    race_in_the_kernel(b, a, lambda it: os.write(it, b"x" * random.randrange(1, 900)), os.O_APPEND)


@root_scenario
def and_amid_zeroed_ranges(a, b, *_):
    race_in_the_kernel(b, a, lambda it: libc.fallocate(it, ZERO_RANGE, BYTES_MIN, random.randrange(1, 3000)), 0)


@root_scenario
def and_a_read_into_a_mapping_does_not_fail_either(a, b, *_):
    zero = lambda it: libc.fallocate(it, ZERO_RANGE, BYTES_MIN, random.randrange(1, 3000))
    race(b, a, zero, flags=os.O_WRONLY, readers=(overwriter,) * 6, shorter=lambda: random.randrange(BYTES_MIN, 4000))


@root_scenario
def and_amid_copies_that_end_short(a, b, *_):
    (b / "source").write_bytes(b"x" * 500)
    with opened(b / "source", "rb") as source:
        race_in_the_kernel(b, a, lambda it: os.copy_file_range(source.fileno(), it, BYTES_MAX, 0, any_size()), 0)


@scenario
def the_kernel_knows_of_a_truncation_as_soon_as_it_has_returned(a, b, *_):
    """Neither `FIONREAD` nor an append asks the node for the size."""
    for size in (5000, 10, 0) * 5:
        for name in "read", "log":
            (a / name).write_bytes(b"x" * 9000)
        with opened(b / "read", "rb") as file, opened(b / "log", "ab") as log:
            os.truncate(a / "read", size), os.truncate(a / "log", size)
            equal(struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4))), (size,))
            equal((log.write(b"x"), log.tell()), (1, size + 1))


main()
