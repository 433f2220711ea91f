"""A worker stores to a mapping and leaves. Another machine, with 100 dirty pages, then stores to the same byte.

Both have closed their descriptors, and nobody races. Exits 1 if the later store is dropped.
With `locked`, the worker unmaps and unlocks, and it also exits 1 if the next holder loads the old byte.
"""

import ctypes
import fcntl
import mmap
import os
import sys
from pathlib import Path

from common import judge, say

PAGE, PAGES, MS_SYNC = 4096, 100, 4
SIZE, SLOT, IS_LOCKED = PAGES * PAGE, (PAGES - 1) * PAGE, "locked" in sys.argv
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [ctypes.c_long] * 6
libc.msync.argtypes, libc.munmap.argtypes = [ctypes.c_long] * 3, [ctypes.c_long] * 2


def mapped(path):
    descriptor = os.open(path, os.O_RDWR)
    address = libc.mmap(0, SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    os.close(descriptor)
    return address


def work(path, report, orders):
    if IS_LOCKED:
        fcntl.flock(lock := os.open(path.with_suffix(".lock"), os.O_RDWR), fcntl.LOCK_EX)
    table = mapped(path)
    ctypes.string_at(table + SLOT, 1)
    os.write(report, b"."), os.read(orders, 1)
    ctypes.memmove(table + SLOT, b"1", 1)
    if IS_LOCKED:
        libc.munmap(table, SIZE)
        fcntl.flock(lock, fcntl.LOCK_UN)
    os._exit(0)


def is_wrong(here, there, third):
    third.write_bytes(b"0" * SIZE), third.with_suffix(".lock").touch()
    (reports, report), (orders, order) = os.pipe(), os.pipe()
    if not (worker := os.fork()):
        work(there, report, orders)
    os.read(reports, 1)
    lock, table = os.open(here.with_suffix(".lock"), os.O_RDWR), mapped(here)
    for page in range(PAGES):
        ctypes.memmove(table + page * PAGE + 100, b"mine", 4)
    os.write(order, b".")
    is_old = False
    if IS_LOCKED:
        fcntl.flock(lock, fcntl.LOCK_EX)
        is_old = ctypes.string_at(table + SLOT, 1) != b"1"
    else:
        os.waitpid(worker, 0)
    ctypes.memmove(table + SLOT, b"2", 1)
    error = libc.msync(table, SIZE, MS_SYNC) and ctypes.get_errno()
    libc.munmap(table, SIZE), os.close(lock)
    if IS_LOCKED:
        os.waitpid(worker, 0)
    found = third.read_bytes()[SLOT : SLOT + 1]
    say(f"an old byte was loaded: {is_old}, msync gave {error}, and the file holds {found}")
    return is_old or bool(error) or found != b"2"


def case(cluster):
    return any(is_wrong(*(Path(it, f"table{number}") for it in cluster.mounts)) for number in range(4))


judge(case, 3, "--capacity", "256MiB")
