"""The kernel has placed a write at the end of a file. It waits for its own memory while another machine appends.

Its flags can be seen: it comes by `pwritev2` or by AIO. Exits 1 unless it succeeds, and lands where they say.
"""

import ctypes
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import judge, say

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import HeldBytes, aio_write, can_be_overtaken

RWF_NOAPPEND = 0x20
WAYS = [
    (0, os.RWF_APPEND, b"one two threeNEW"),
    (0, 0, b"one NEW three"),
    (os.O_APPEND, RWF_NOAPPEND, b"one NEW three"),
    (os.O_APPEND, 0, b"one two threeNEW"),
]


def plain_write(file, held, offset, flags):
    return os.pwritev(file, [(ctypes.c_char * held.size).from_address(held.address)], offset, flags)


def overtaken(cluster, name, write, open_flags, flags):
    here, there = (Path(mount, name) for mount in cluster.mounts[:2])
    file, held = os.open(here, os.O_WRONLY | os.O_CREAT | open_flags), HeldBytes(b"NEW")
    os.write(file, b"one "), os.fsync(file)
    with ThreadPoolExecutor(1) as pool:
        written = pool.submit(write, file, held, 4, flags)
        held.await_use()
        with open(there, "ab") as other:
            other.write(b"two three")
        held.release()
        error = written.exception()
    os.close(file)
    return error or there.read_bytes()


def unsaved(cluster):
    """The other machine's append has no place yet, so this kernel's size is still that of the file."""
    here, there = (Path(mount, "unsaved") for mount in cluster.mounts[:2])
    here.write_bytes(b"one ")
    with open(here, "ab", 0) as own, open(there, "ab", 0) as other:
        other.write(b"two three"), os.pwritev(own.fileno(), [b"NEW"], 4, RWF_NOAPPEND), os.fsync(other)
    return there.read_bytes()


def case(cluster):
    outcomes = [(unsaved(cluster), b"one NEW three")]
    ways = WAYS if can_be_overtaken(cluster.mounts[0]) else [it for it in WAYS if it[0]]
    for write in plain_write, aio_write:
        for number, (open_flags, flags, expected) in enumerate(ways):
            outcomes.append((overtaken(cluster, f"{write.__name__}{number}", write, open_flags, flags), expected))
    say([found for found, _ in outcomes])
    return any(found != expected for found, expected in outcomes)


judge(case, 3, "--capacity", "256MiB")
