"""N603: one machine rewrites a file by one `write` and `fsync`, longer each time. Another reads it with `O_DIRECT`.

Every byte of a version is the same. It shows if one read gives the old version and the end of the new one.
With `fcntl` (N813), the flag is added after the `open`.
"""

import fcntl
import mmap
import os
import sys

from common import say
from kernel_cases import in_background, save
from load import judge, require

VERSIONS, STEP = 1000, 100


def rewrite(path):
    with open(path, "r+b", 0) as file:
        for version in range(2, VERSIONS + 1):
            os.pwrite(file.fileno(), bytes([1 + version % 250]) * version * STEP, 0), os.fsync(file.fileno())


def case(cluster):
    here, there = (f"{mount}/scene" for mount in cluster.mounts[:2])
    save(here, b"\1" * STEP)
    buffer, reads, mixed = mmap.mmap(-1, 1000 << 10), 0, 0
    reader = os.open(there, os.O_RDONLY | (0 if "fcntl" in sys.argv else os.O_DIRECT))
    fcntl.fcntl(reader, fcntl.F_SETFL, os.O_DIRECT)
    writer = in_background(lambda: rewrite(here))
    while writer.is_alive():
        data = buffer[: os.preadv(reader, [buffer], 0)]
        reads, mixed = reads + 1, mixed + (data.count(data[:1]) != len(data))
    require(writer.result == [None], f"the writer got {writer.result}")
    say(f"{mixed} of {reads} reads mixed two versions")
    return mixed > 0


judge(case, 3)
