"""N702, N834: a job has 10,000 descriptors of other files, and another saves in calls of 4 KiB through `O_RDWR`.

It shows if the save takes over twice as long as on a machine without them. With `control` none is opened.
"""

import os
import time
from pathlib import Path

from common import say
from load import judge, opener
from mounts import IS_CONTROL

DESCRIPTORS, CALLS = 0 if IS_CONTROL else 10_000, 200


def quickest_write(mount):
    """In microseconds. Other load on the host can only make a call slower."""
    times = []
    with open(f"{mount}/scene", "w+b", 0) as file:
        for _ in range(CALLS):
            began = time.perf_counter()
            file.write(bytes(4096))
            times.append(time.perf_counter() - began)
    return round(min(times) * 1e6)


def case(cluster):
    Path(cluster.mounts[0], "texture").write_bytes(b"t")
    _job = opener(cluster.mounts[0], ["texture"] * DESCRIPTORS, os.O_RDONLY)
    beside, alone = map(quickest_write, cluster.mounts[:2])
    say(f"a write takes {alone} µs, and {beside} µs beside {DESCRIPTORS} descriptors")
    return beside > 2 * alone


judge(case, 3)
