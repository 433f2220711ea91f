"""N961, N962: one machine keeps writing a header, lengthening the file and saving.

The others write slots of their own, and read.
It shows if a load from the new part, after the `fsync`, gives `SIGBUS` elsewhere.
With `control` the header is saved first.
"""

import mmap
import os
import random
import signal
import time
from pathlib import Path

from common import say
from kernel_cases import Map
from load import FORK, judge, require, shared_directory, spawn
from mounts import IS_CONTROL

SLOT, SIZE, STEP, TRUNCATIONS = 5000, 32768, 8192, 60


def repeat(path, flags, step, rest):
    random.seed()
    file = os.open(path, flags)
    while True:
        step(file)
        time.sleep(random.random() * rest)


def write(file):
    os.pwrite(file, random.randbytes(8), random.randrange(1, 5) * SLOT)
    os.fsync(file)


def read(file):
    os.pread(file, 8, random.randrange(5) * SLOT)


def follow(path, saved):
    mapping, seen = Map(os.open(path, os.O_RDONLY), SIZE + TRUNCATIONS * STEP, mmap.PROT_READ), 0
    while True:
        if seen < (seen := saved.value):
            mapping.load(seen - 1, 1)
        time.sleep(0.0002)


def case(cluster):
    here, *others = (f"{it}/file" for it in shared_directory(cluster, "show"))
    Path(here).write_bytes(bytes(SIZE))
    saved, file = FORK.RawValue("q", SIZE), os.open(here, os.O_RDWR)
    jobs = [spawn(repeat, it, *job) for it in others for job in [(os.O_RDWR, write, 0.02), (os.O_RDONLY, read, 0.01)]]
    jobs += [spawn(follow, it, saved) for it in others]
    while saved.value < SIZE + TRUNCATIONS * STEP and all(it.is_alive() for it in jobs):
        os.pwrite(file, random.randbytes(8), 0)
        if IS_CONTROL:
            os.fsync(file)
        os.ftruncate(file, saved.value + STEP), os.fsync(file)
        saved.value += STEP
        time.sleep(random.random() * 0.02)
    ends = {it.exitcode for it in jobs} - {None}
    say(f"after {(saved.value - SIZE) // STEP} truncations, jobs have ended with {ends or 'nothing'}")
    require(ends <= {-signal.SIGBUS}, "a job has failed in another way")
    return bool(ends)


judge(case, 3)
