"""N693: a scene is saved over its old bytes, or with `emptied` after `O_TRUNC`, while other machines keep reading it.

N695, with `mapped`: they have it mapped, and keep loading from it.
N452, with `small`: it has 64 KB, and is written in small calls.
It shows if most saves have to get their token more than twice. With `control` they read another scene.
"""

import mmap
import os
import random
import statistics
import sys
import time
from functools import cache
from pathlib import Path

from common import say
from load import Crowd, counted, judge, require, shared_directory
from mounts import IS_CONTROL

READERS, SAVES, MAPS = 4, 7, "mapped" in sys.argv
BLOCK_BYTES, BLOCKS = (64, 1024) if "small" in sys.argv else (4096, 1024) if MAPS else (64 << 10, 256)
BLOCK = random.randbytes(BLOCK_BYTES)


def save(path, flags=0):
    file = os.open(path, os.O_RDWR | os.O_CREAT | flags)
    for number in range(BLOCKS):
        os.write(file, BLOCK)
        # Even on a fast host, it then lasts long enough for the readers to come back several times.
        time.sleep(0.01 * (number % (BLOCKS // 16) == 0))
    os.close(file)


def read(path):
    time.sleep(random.expovariate(25))
    Path(path).read_bytes()


@cache
def mapping(path):
    with open(path, "rb") as file:
        return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)


def load(path):
    time.sleep(random.expovariate(25))
    mapping(path)[(int(BLOCKS ** random.random()) - 1) * len(BLOCK)]


def case(cluster):
    here, *others = shared_directory(cluster, "shot")
    save(f"{here}/scene"), save(f"{here}/other")
    crowd = Crowd(load if MAPS else read, [f"{it}/{'other' if IS_CONTROL else 'scene'}" for it in others])
    require(cluster.wait(lambda: crowd.record.stat().st_size, 60), "no reader has read anything")
    tokens = []
    for _ in range(SAVES):
        counts = counted(cluster, "manager_write_tokens")
        save(f"{here}/scene", os.O_TRUNC * ("emptied" in sys.argv))
        tokens += counts()
    crowd.end(5)
    say(f"the saves got their tokens {tokens} times")
    return statistics.median(tokens) > 2


judge(case, 1 + READERS)
