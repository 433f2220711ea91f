"""Stores to shared mappings are saved by whatever saves writes, and nothing else is."""

import ctypes
import fcntl
import functools
import mmap
import multiprocessing
import os
import struct
import threading
import time

from asynchronous import ASYNCHRONOUS_WRITES, aio_write, through_aio
from scenario import down, equal, eventually, finish, main, opened, root_scenario, save, scenario, start

PAGE, MIB = mmap.PAGESIZE, 1 << 20
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]


def mapped(file, size):
    """Unlike Python's own mappings, this has no descriptor."""
    address = libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0)
    return memoryview((ctypes.c_char * size).from_address(address)).cast("B")


def child_scenario(function):
    """The child's mappings end with it."""
    return scenario(functools.wraps(function)(lambda *directories: finish(start(function, *directories))))


@child_scenario
def a_link_and_the_rename_of_a_directory_save_stores(a, b, *_):
    (a / "draft").mkdir()
    (a / "draft/file").write_bytes(bytes(PAGE))
    with opened(a / "draft/file") as file:
        pages = mapped(file, PAGE)
        pages[:4] = b"link"
        os.link(a / "draft/file", a / "linked")
        equal((b / "linked").read_bytes()[:4], b"link")
        pages[:4] = b"tree"
        os.rename(a / "draft", a / "final")
        equal((b / "final/file").read_bytes()[:4], b"tree")


@child_scenario
def a_downgrade_saves_stores(a, b, *_):
    (a / "file").write_bytes(bytes(PAGE))
    with opened(a / "file") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        mapped(file, PAGE)[:3] = b"new"
        fcntl.lockf(file, fcntl.LOCK_SH)
        equal((b / "file").read_bytes()[:3], b"new")


@child_scenario
def an_unlock_saves_stores_to_other_files(a, b, *_):
    (a / "file").write_bytes(bytes(PAGE))
    with opened(a / "file") as file, opened(a / "lock", "w+b") as lock:
        pages = mapped(file, PAGE)
        for turn, call in enumerate((fcntl.lockf, fcntl.flock), 1):
            call(lock, fcntl.LOCK_EX)
            pages[0] = turn
            call(lock, fcntl.LOCK_UN)
            equal((b / "file").read_bytes()[0], turn)


@child_scenario
def earlier_stores_do_not_undo_a_change_of_times(a, b, *_):
    (a / "file").write_bytes(bytes(PAGE))
    with opened(a / "file") as file:
        mapped(file, PAGE)[0] = 1
        os.utime(file.fileno(), (1000, 1000))
    equal((b / "file").stat().st_mtime, 1000)


@scenario
def a_program_that_exits_with_only_a_mapping_has_saved_it(a, b, *_):
    def fill(size):
        with opened(a / "file") as file:
            pages = mapped(file, size)
        pages[:] = b"x" * size

    for size in (1, PAGE + 1, 5 * MIB):
        (b / "file").write_bytes(bytes(size))
        finish(start(fill, size))
        equal((b / "file").read_bytes().count(b"x"), size)


@scenario
def a_clean_stop_saves_stores(a, b, *_):
    def store():
        with opened(a / "file") as file:
            mapped(file, PAGE)[:3] = b"new"
            os.write(tell, b".")
            os.read(go_on, 1)
            os._exit(0)

    (b / "file").write_bytes(bytes(PAGE))
    (told, tell), (go_on, let_go) = os.pipe(), os.pipe()
    child = start(store)
    os.read(told, 1)
    with down(0, by="stop"):
        equal((b / "file").read_bytes()[:3], b"new")
        os.write(let_go, b".")
        finish(child)


@child_scenario
def every_kind_of_read_fills_a_mapping_whose_pages_are_being_dropped(a, b, *_):
    size = 3 * MIB + 100
    data, is_over = os.urandom(size), threading.Event()
    (a / "source").write_bytes(data)
    (a / "target").write_bytes(bytes(size))

    def drop():
        with opened(a / "target") as file:
            while not is_over.is_set():
                libc.munmap(ctypes.c_void_p(libc.mmap(None, PAGE, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)), PAGE)

    dropper = threading.Thread(target=drop)
    dropper.start()
    try:
        with opened(a / "source") as source, opened(a / "target") as target:
            pages, fd = mapped(target, size), source.fileno()
            parts = [pages[10:5000], bytearray(1000), pages[6000:]]
            for read in (
                lambda: source.readinto(pages[10:]),
                lambda: os.readv(fd, parts),
                lambda: os.preadv(fd, parts, 10),
                lambda: os.preadv(fd, parts, -1, os.RWF_HIPRI),
            ):
                save(b / "target", bytes(size))
                source.seek(10)
                equal(read(), size - 10)
                os.fsync(target)
                found = (b / "target").read_bytes()
                assert found[:5000] == bytes(10) + data[10:5000] and found[6000:] == data[6000:]
    finally:
        is_over.set()
        dropper.join()


def narrow_call(number, *arguments):
    """A system call as a 32-bit program on x86 makes it."""
    loads = (bytes([operation]) + struct.pack("I", value) for operation, value in zip(b"\xb8\xbb\xb9\xba\xbe\xbf", (number, *arguments)))
    with mmap.mmap(-1, PAGE, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC) as code:
        # push rbx; the loads; int 0x80; pop rbx; ret
        code.write(b"\x53" + b"".join(loads) + b"\xcd\x80\x5b\xc3")
        return ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(code)))()


def has_narrow_calls():
    if os.uname().machine != "x86_64":
        return False
    trial = start(narrow_call, 20)
    trial.join()
    return trial.exitcode == 0


@child_scenario
def so_do_reads_through_aio_and_those_of_32_bit_programs(a, b, *_):
    size, is_narrow, is_over = 8 * MIB, has_narrow_calls(), multiprocessing.RawValue("i")
    half, data, flags = size // 2, os.urandom(size), mmap.MAP_SHARED | (0x40 if is_narrow else 0)  # MAP_32BIT
    (b / "source").write_bytes(data)
    (b / "other").write_bytes(b"x" * size)
    (b / "target").write_bytes(bytes(size))

    def drop():
        with opened(a / "target") as file:
            while not is_over.value:
                libc.munmap(ctypes.c_void_p(libc.mmap(None, PAGE, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)), PAGE)

    dropper = start(drop)
    try:
        with opened(a / "source") as source, opened(a / "other") as other, opened(a / "target") as target:
            fd, both = source.fileno(), mmap.PROT_READ | mmap.PROT_WRITE
            at = libc.mmap(None, size, both, flags, target.fileno(), 0)
            table = libc.mmap(None, PAGE, both, flags | mmap.MAP_ANONYMOUS, -1, 0)

            def vectors(word, first):
                fields = struct.pack(4 * word, at + first, 10, at + first + 10, size - first - 10)
                ctypes.memmove(table, fields, len(fields))
                return table

            def aio():
                # The read of the other file has the same offsets, and must not be taken for these.
                results = through_aio((0, 0, other.fileno(), at, 5, 0), (0, 0, fd, at + 5, half - 5, 5), (0, 7, fd, vectors("Q", half), 2, half))
                equal(ctypes.string_at(at, 5), b"xxxxx")
                ctypes.memmove(at, data, 5)
                return sum(results)

            narrow = [
                lambda: narrow_call(3, fd, at, size),
                lambda: narrow_call(145, fd, vectors("I", 0), 2),
                lambda: narrow_call(180, fd, at, half, 0, 0) + narrow_call(333, fd, vectors("I", half), 2, half, 0),
            ]
            for read in [aio] * (aio_write in ASYNCHRONOUS_WRITES) + narrow * is_narrow:
                save(b / "target", bytes(size))
                source.seek(0)
                equal(read(), size)
                os.fsync(target)
                assert (b / "target").read_bytes() == data
    finally:
        is_over.value = 1
        finish(dropper)


@child_scenario
def many_threads_store_to_more_pages_than_the_node_keeps_originals_of(a, b, *_):
    size, threads = 240 * MIB, 160
    with opened(a / "file", "w+b") as file:
        file.truncate(size)
        pages = mapped(file, size)
        start_of = ctypes.addressof(pages.obj)

        def store(first):
            for at in range(first, first + size // threads, 16 * PAGE):
                ctypes.memmove(start_of + at, struct.pack("Q", at + 1), 8)

        workers = [threading.Thread(target=store, args=[first]) for first in range(0, size, size // threads)]
        for action in (threading.Thread.start, threading.Thread.join):
            list(map(action, workers))
    with opened(b / "file") as file:
        for at in range(0, size, 16 * PAGE):
            equal(os.pread(file.fileno(), 8, at), struct.pack("Q", at + 1))


def touch_dirty_pages_during_a_pause(a, b, count, is_being_written=False):
    """The pages are used by the program that stored to them, and by a child that only shares its mapping."""
    # To set an event would wait for a program that has been stopped.
    is_ready, is_paused, is_saved = (multiprocessing.RawValue("i") for _ in range(3))
    last = (count - 1) * PAGE

    def load(pages):
        eventually(lambda: is_saved.value)
        equal(bytes(pages[last - PAGE + 100 : last - PAGE + 103]), b"new")

    def store():
        with opened(a / "file") as file:
            pages = mapped(file, count * PAGE)
            pages[0]
            child = start(load, pages)
            pages[::PAGE] = b"s" * count
            is_ready.value = 1
            if is_being_written:
                eventually(lambda: is_paused.value)
                libc.sync_file_range(file.fileno(), ctypes.c_long(0), ctypes.c_long(0), 2)
            eventually(lambda: is_saved.value)
            pages[last + 100 : last + 103] = b"ooo"
            finish(child)

    (b / "file").write_bytes(b"o" * count * PAGE)
    program = start(store)
    eventually(lambda: is_ready.value)
    with down(0, by="pause"):
        is_paused.value = 1
        for page in (last - PAGE, last):
            save(b / "file", b"new", page + 100)
        is_saved.value = 1
        time.sleep(0.5)
    finish(program)
    found = (b / "file").read_bytes()
    equal((found[::PAGE], found[last + 100 : last + 103]), (b"s" * count, b"ooo"))


@root_scenario
def dirty_pages_wait_for_a_paused_node(a, b, *_):
    touch_dirty_pages_during_a_pause(a, b, 50)


@root_scenario
def so_do_pages_that_are_being_written(a, b, *_):
    touch_dirty_pages_during_a_pause(a, b, 50, is_being_written=True)


@root_scenario
def so_do_thousands_of_pages(a, b, *_):
    touch_dirty_pages_during_a_pause(a, b, 3000)


main()
