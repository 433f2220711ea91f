"""N693: a scene is saved over its old bytes, or with `emptied` after `O_TRUNC`, while other machines keep reading it.

N695, with `mapped`: they have it mapped, and keep loading from it.
It shows if a save has to get its token more than three times. With `control` they read another scene.
"""

import mmap
import os
import random
import sys
import time
from functools import cache
from pathlib import Path

from common import say
from load import Crowd, counted, judge, require, shared_directory
from mounts import IS_CONTROL

READERS, MAPS = 4, "mapped" in sys.argv
BLOCK, BLOCKS = random.randbytes(4096 if MAPS else 64 << 10), 1024 if MAPS else 256


def save(path, flags=0):
    began, file = time.monotonic(), os.open(path, os.O_RDWR | os.O_CREAT | flags)
    for _ in range(BLOCKS):
        os.write(file, BLOCK)
    os.close(file)
    return time.monotonic() - began


def read(path):
    time.sleep(random.expovariate(5))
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
    alone = min(save(f"{here}/{name}") for name in ("scene", "other"))
    crowd = Crowd(load if MAPS else read, [f"{it}/{'other' if IS_CONTROL else 'scene'}" for it in others])
    counts, times, end = counted(cluster, "manager_write_tokens", "manager_recalls"), [], time.monotonic() + 5
    while time.monotonic() < end:
        time.sleep(0.5)
        times.append(save(f"{here}/scene", os.O_TRUNC * ("emptied" in sys.argv)))
    tokens, recalls = (count / len(times) for count in counts())
    require(crowd.end(5)[0], "no reader has read anything")
    say(f"a save takes {alone:.2f} s alone, and now up to {max(times):.2f} s;",
        f"each took {tokens:.1f} tokens and {recalls:.0f} recalls")
    return tokens > 3


judge(case, 1 + READERS)
