"""Writes and reads through io_uring, one after another, at the descriptor's position. Exits 1 unless each moves it."""
import ctypes
import os
from pathlib import Path

from asynchronous import ring_read, ring_write
from common import judge, say

AT_POSITION = 2**64 - 1
WORDS = [b"one ", b"two "]


def written(path, flags):
    file = os.open(path, flags | os.O_CREAT | os.O_TRUNC)
    for word in WORDS:
        ring_write(file, word, AT_POSITION)
    os.close(file)
    return path.read_bytes()


def read(path, flags):
    file, buffer = os.open(path, flags), ctypes.create_string_buffer(4)
    counts = (ring_read(file, ctypes.addressof(buffer), 4, AT_POSITION) for _ in WORDS)
    return b"".join(buffer.raw[:count] for count in counts)


def case(cluster):
    here, there = (Path(mount, "file") for mount in cluster.mounts[:2])
    seen = [written(here, flags) for flags in (os.O_WRONLY, os.O_RDWR)]
    here.write_bytes(b"".join(WORDS))
    seen += [read(there, flags) for flags in (os.O_RDONLY, os.O_RDWR)]
    say("written through O_WRONLY and O_RDWR, and read through O_RDONLY and O_RDWR:", seen)
    return set(seen) != {b"".join(WORDS)}


judge(case, 3, "--capacity", "256MiB")
