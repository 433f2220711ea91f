"""An `flock` is lost, and its next holder changes a file.

With `opens_afterwards`, a stranger beside the holder reads that file, and the holder then opens and maps it.
With `opens_anothers_locked_file`, a second job has a lock on that file, which is lost too.
With `shares_pages`, it had done so before.
With `keeps_it_by_a_mapping`, an orphan keeps the lock only by an untouched mapping, and makes a directory.
Exits 1 if the holder sees the new bytes, or changes anything.
"""

import contextlib
import ctypes
import fcntl
import mmap
import os
import signal

from programs import Program, contents, in_child, libc, main, save


def lose_lock(cluster, there, locks_data=False):
    cluster.signal(0, signal.SIGSTOP)
    with open(there) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        with open(f"{there}.data", "r+b") as data:
            locks_data and fcntl.flock(data, fcntl.LOCK_EX)
            data.write(b"new")
    cluster.signal(0, signal.SIGCONT)


def look_through_a_mapping(cluster, here, there, is_mapped_before, is_data_locked=False):
    def map_data():
        return mmap.mmap(os.open(f"{here}.data", os.O_RDONLY), 3, prot=mmap.PROT_READ)

    def lock():
        fcntl.flock(os.open(here, os.O_RDONLY), fcntl.LOCK_EX)
        return is_mapped_before and map_data()

    def look(pages):
        with contextlib.suppress(OSError):
            return (pages or map_by_hand(f"{here}.data"))[:3]

    save(here, b"o"), save(f"{here}.data", b"old")
    holder = Program(lock, look)
    if is_data_locked:
        Program(lambda: fcntl.flock(os.open(f"{here}.data", os.O_RDONLY), fcntl.LOCK_EX), repr)
    with open(f"{here}.data"):
        lose_lock(cluster, there, is_data_locked)
        assert contents(f"{here}.data") == b"new"
        holder.go()
        seen = holder.answer()
    return seen == "b'new'", f"the holder was shown {seen}"


def map_by_hand(path, prepare=lambda _: None):
    """Python's `mmap` calls `fstat`, and keeps a descriptor."""
    prepare(descriptor := os.open(path, os.O_RDONLY))
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    os.close(descriptor)
    return (ctypes.c_char * 3).from_address(address)


def opens_afterwards(cluster, a, b, c):
    return look_through_a_mapping(cluster, a, b, False)


def opens_anothers_locked_file(cluster, a, b, c):
    return look_through_a_mapping(cluster, a, b, False, is_data_locked=True)


def shares_pages(cluster, a, b, c):
    return look_through_a_mapping(cluster, a, b, True)


def keeps_it_by_a_mapping(cluster, a, b, c):
    def make():
        os.read(orders, 1)
        with contextlib.suppress(OSError):
            os.mkdir(f"{a}.heirs")
        os.write(report, b"."), signal.pause()

    save(a, b"o"), save(f"{a}.data", b"old")
    (orders, order), (reports, report) = os.pipe(), os.pipe()
    os.waitpid(in_child(lambda: (map_by_hand(a, lambda it: fcntl.flock(it, fcntl.LOCK_EX)), in_child(make))), 0)
    lose_lock(cluster, b)
    os.write(order, b"."), os.read(reports, 1)
    return (has_made := os.path.exists(f"{b}.heirs")), f"the orphan has made a directory: {has_made}"


main([opens_afterwards, opens_anothers_locked_file, shares_pages, keeps_it_by_a_mapping])
