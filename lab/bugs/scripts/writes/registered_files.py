#!/usr/bin/env python3
"""A program overwrites a file that it has only in an io_uring, and exits with 0. Linux tells the node of no `close` then.

Another node must read the new bytes at once. The file is registered and its descriptor closed, or it never had one.
"""
import ctypes, os, struct
from pathlib import Path
from common import judge, say
from ring import Ring, libc

OPENAT, WRITE, FIXED_FILE, REGISTER_FILES = 18, 23, 1, 2
long = ctypes.c_long


def call(ring, opcode, flags, file, data, length, more_flags=0, slot=0):
    buffer = ctypes.create_string_buffer(data)
    return ring.submit(struct.pack("BBHiQQiI12xI16x", opcode, flags, 0, file, 0, ctypes.addressof(buffer), length, more_flags, slot))


def overwrite(path, has_descriptor):
    ring, file = Ring(), os.open(path, os.O_WRONLY) if has_descriptor else -1
    assert libc.syscall(long(427), long(ring.fd), long(REGISTER_FILES), struct.pack("i", file), long(1)) == 0
    if has_descriptor:
        os.close(file)
    else:
        assert call(ring, OPENAT, 0, -100, bytes(path), 0, os.O_WRONLY, slot=1) == 0
    return call(ring, WRITE, FIXED_FILE, 0, b"new", 3) == 3


def case(cluster):
    found = []
    for has_descriptor in True, False:
        here, there = (Path(mount, f"{has_descriptor}") for mount in cluster.mounts[:2])
        here.write_bytes(b"old bytes")
        if (child := os.fork()) == 0:
            try:
                os._exit(0 if overwrite(here, has_descriptor) else 1)
            finally:
                os._exit(1)
        assert os.waitpid(child, 0)[1] == 0
        found.append(there.read_bytes())
    say(found)
    return found != [b"new bytes"] * 2


judge(case, 3, "--capacity", "256MiB")
