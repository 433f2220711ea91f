"""A program goes through a mapping whose descriptor it has closed, as with `numpy.memmap`, and its pages are written
back behind it. Another machine's `open` must not wait until it has reached the end of the file.

Linux begins those write-backs when memory has many dirty pages. Here the program begins them itself."""
import ctypes
import mmap
import os
import time

from common import judge, run, say
from kernel_cases import PAGE, Map, in_child, libc

PAGES, UNSAVED_PAGES_MAX = 16_384, 256
WAIT_BEFORE, WRITE = 1, 2
SLOW_LINKS = "tbf", "rate", "200mbit", "burst", "128kb", "latency", "50ms"


def case(cluster):
    here, there = (f"{it}/field" for it in cluster.mounts[:2])
    reached = memoryview(mmap.mmap(-1, 8)).cast("q")

    def simulate():
        os.ftruncate(fd := os.open(here, os.O_RDWR | os.O_CREAT), PAGES * PAGE)
        mapping, reader = Map(fd, PAGES * PAGE), os.open(here, os.O_RDONLY)
        mapping.load(0, PAGES * PAGE), os.close(fd)
        for page in range(PAGES):
            mapping.store(page * PAGE, b"1")
            for index, how in (page, WRITE), (max(0, page - UNSAVED_PAGES_MAX), WAIT_BEFORE):
                libc.sync_file_range(reader, ctypes.c_long(index * PAGE), ctypes.c_long(PAGE), how)
            reached[0] = page + 1
            time.sleep(0.0001)

    job = in_child(simulate)
    while reached[0] < 100:
        time.sleep(0.001)
    # So that the next page is always being written back before a save has ended.
    if (said := run("tc", "qdisc", "add", "dev", "lo", "root", *SLOW_LINKS))[0] != 0:
        say("the links could not be slowed:", said[1])
        return 2
    first = last = 0
    # The wait ends early if it once finds no page ahead that is being written back.
    while last < PAGES // 2:
        first, began = reached[0], time.monotonic()
        os.close(os.open(there, os.O_RDONLY))
        last = reached[0]
    say(f"the last open took {time.monotonic() - began:.1f} s, while the program went from page {first} to {last}")
    os.waitpid(job, 0)
    return last == PAGES


judge(case, 3)
