"""A read has taken a file's first pages, and is waiting for the rest, when its node and keeper are killed.

With `is_whole_or_fails`, exits 1 if it gives a part of what was asked for.
With `never_ends_early`, exits 1 if any call then reports the end of the file, or gives wrong bytes.
"""

import os
import signal
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from common import Cluster
from kernel_cases import PAGE, in_background, main, save
from mounts import attempt

DATA, CACHED = bytes(range(256)) * 256, 8 * PAGE
Outcome = tuple[bool, str]


def send(file: int, offset: int) -> bytes:
    sink = os.memfd_create("sink")
    return os.pread(sink, os.sendfile(sink, file, offset, len(DATA)), 0)


WAYS: list[Callable[[int, int], bytes]] = [lambda file, offset: os.pread(file, len(DATA), offset), send]


def cut_off(cluster: Cluster, here: str, there: str) -> list[tuple[object, object]]:
    """For each way of reading, what the call gave, and then what the next one gives."""
    files = []
    for number in range(len(WAYS)):
        save(f"{there}{number}", DATA)
        files.append(file := os.open(f"{here}{number}", os.O_RDONLY))
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_RANDOM)
        os.pread(file, CACHED, 0)
    both = [int((cluster.disk(0) / "data/keeper").read_text().split()[0]), cluster.processes[0].pid]
    for file in files:
        os.fstat(file)
    for process in both:
        os.kill(process, signal.SIGSTOP)
    os.waitpid(both[1], os.WUNTRACED)
    reads = [partial(attempt, way, file) for way, file in zip(WAYS, files, strict=True)]
    calls = [in_background(partial(read, 0)) for read in reads]
    for call in calls:
        while call.is_alive() and "\nState:\tR" in Path(f"/proc/self/task/{call.native_id}/status").read_text():
            time.sleep(0.01)
    time.sleep(0.1)
    for process in both:
        os.kill(process, signal.SIGKILL)
    for call in calls:
        call.join()
    return [(call.result[0], read(CACHED)) for call, read in zip(calls, reads, strict=True)]


def describe(found: list[tuple[object, object]]) -> str:
    return str([[len(it) if isinstance(it, bytes) else it for it in pair] for pair in found])


def is_whole_or_fails(cluster: Cluster, here: str, there: str, _: str) -> Outcome:
    found = cut_off(cluster, here, there)
    return any(isinstance(first, bytes) for first, _ in found), describe(found)


def never_ends_early(cluster: Cluster, here: str, there: str, _: str) -> Outcome:
    found = cut_off(cluster, here, there)
    is_wrong = any(isinstance(first, bytes) and first != DATA[:CACHED] for first, _ in found)
    return is_wrong or any(isinstance(then, bytes) for _, then in found), describe(found)


main([is_whole_or_fails, never_ends_early])
