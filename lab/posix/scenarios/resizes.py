"""A copy or a mapping must not fail because this machine resizes the file while another shortens it."""

import ctypes
import mmap
import os
import random

from scenario import *

SECONDS = float(os.environ.get("RESIZES_SECONDS", 2))
# The file is never shorter, so these bytes can always be loaded.
BYTES_MIN = 100
BYTES_MAX = 40_000

# Python itself would repeat a call that has failed with EINTR.
libc = ctypes.CDLL(None, use_errno=True)
libc.sendfile.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.POINTER(ctypes.c_long), ctypes.c_size_t]
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
libc.pwrite.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long]


def sender(descriptor):
    sink = os.open(os.devnull, os.O_WRONLY)
    return lambda: libc.sendfile(sink, descriptor, ctypes.c_long(random.choice([0, any_size()])), BYTES_MAX) >= 0


def loader(descriptor):
    """The kernel reads the mapping for us, and gives an error where a load would give SIGBUS."""
    address = libc.mmap(None, BYTES_MAX, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
    sink = os.memfd_create("sink")
    return lambda: libc.pwrite(sink, address, BYTES_MIN, 0) == BYTES_MIN


def any_size():
    return random.randrange(BYTES_MIN, random.choice([4000, BYTES_MAX]))


def race(here, there, *resizers):
    """Programs `here` read the file's pages and call the `resizers`, while it is truncated `there`."""
    done = multiprocessing.RawValue("i", 0)

    def read_pages(make_reader):
        with opened(here / "f", "rb") as file:
            read = make_reader(file.fileno())
            while not done.value:
                assert read(), f"a {make_reader.__name__} failed: {os.strerror(ctypes.get_errno())}"

    def resize():
        with opened(here / "f") as file:
            while not done.value:
                random.choice(resizers)(file.fileno())

    def shorten():
        while not done.value:
            os.truncate(there / "f", any_size())

    (here / "f").write_bytes(b"x" * BYTES_MAX)
    programs = [start(read_pages, reader) for reader in (sender, sender, loader)] + [start(resize), start(shorten)]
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


main()
