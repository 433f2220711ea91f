"""One machine writes to a file, and saves nothing. Another then stores to the same bytes, and saves them.

Exits 1 unless each file ends as it would on a local disk. With `both_store`, the first uses a mapping too.
"""

import mmap
import sys
from pathlib import Path

from common import judge, say


def store_and_save(mapping):
    mapping[:8] = b"new new!"
    mapping.flush()


def write_beside_a_mapping(here, there):
    with open(here, "r+b", 0) as first, open(there, "r+b") as second, mmap.mmap(second.fileno(), 0) as later:
        assert later[:3] == b"old"
        first.seek(4)
        first.write(b"LATEKEPT")
        store_and_save(later)
    return b"new new!KEPT"


def store_before_an_open(here, there, mode="r+b"):
    with open(here, "r+b") as first, mmap.mmap(first.fileno(), 0) as earlier:
        earlier[4:12] = b"LATEKEPT"
        with open(there, mode) as second:
            if mode == "w+b":
                second.truncate(12)
            with mmap.mmap(second.fileno(), 0) as later:
                store_and_save(later)
        earlier.flush()
    return b"new new!KEPT"


def store_before_a_new_version(here, there):
    return store_before_an_open(here, there, "w+b")[:8] + bytes(4)


def both_held(here, there):
    with open(here, "r+b") as first, mmap.mmap(first.fileno(), 0) as earlier:
        with open(there, "r+b") as second, mmap.mmap(second.fileno(), 0) as later:
            earlier[4:12] = b"LATEKEPT"
            store_and_save(later)
        earlier.flush()
    return b"new new!KEPT"


def case(cluster):
    orders = {
        "": [write_beside_a_mapping],
        "both_store": [both_held, store_before_an_open, store_before_a_new_version],
    }
    shows = False
    for order in orders["".join(sys.argv[1:])]:
        here, there, third = (Path(it, order.__name__) for it in cluster.mounts)
        third.write_bytes(b"old old old ")
        expected = order(here, there)
        found = third.read_bytes()
        say(f"{order.__name__}: the file holds {found}")
        shows |= found != expected
    return shows


judge(case, 3, "--capacity", "256MiB")
