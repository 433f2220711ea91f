"""A crash leaves the kernel's size too large. Many fills then stand at one page, before a writer that keeps it so.

Exits 1 if anybody is still waiting 15 s after the restart, or if a reader that opens the file again fails again.
"""
import contextlib
import mmap
import multiprocessing
import os
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

from common import judge, say

READERS, SAVED = 20, b"x" * 100


def start(call: Callable[..., None], *arguments: object) -> multiprocessing.process.BaseProcess:
    process = multiprocessing.get_context("fork").Process(target=call, args=arguments)
    process.start()
    return process


def mapped(path: Path) -> mmap.mmap:
    pages = mmap.mmap(os.open(path, os.O_RDONLY), len(SAVED), prot=mmap.PROT_READ)
    pages.madvise(mmap.MADV_RANDOM)
    return pages


def is_loaded(pages: mmap.mmap) -> bool:
    with contextlib.suppress(OSError):
        return os.pread(copy := os.memfd_create("copy"), os.pwrite(copy, pages, 0), 0) == SAVED
    return False


def write(file: int) -> None:
    with contextlib.suppress(OSError):
        os.pwrite(file, b"late", len(SAVED) + 4)


def load_and_write_after_a_crash(path: Path, node: int) -> None:
    path.write_bytes(SAVED)
    file, pages = os.open(path, os.O_RDWR), mapped(path)
    os.pwrite(file, b"lost", len(SAVED))
    os.kill(node, signal.SIGKILL)
    time.sleep(1)
    programs = [start(lambda: sys.exit(not (is_loaded(pages) or is_loaded(mapped(path))))) for _ in range(READERS)]
    time.sleep(0.5)
    for program in [*programs, start(write, file)]:
        program.join()
    sys.exit(sum(program.exitcode != 0 for program in programs))


def case(cluster) -> bool:
    # In a process of its own, since starting a node closes copies of this one's descriptors, and that would wait.
    job = start(load_and_write_after_a_crash, Path(cluster.mounts[1], "log"), cluster.processes[1].pid)
    cluster.processes[1].wait()
    time.sleep(2)
    cluster.start(1)
    job.join(15)
    is_waiting = job.is_alive()
    say("the programs are still waiting" if is_waiting else "the programs have ended")
    job.join()
    say(f"{job.exitcode} readers have failed twice")
    return is_waiting or job.exitcode != 0


judge(case, 5, "--capacity", "256MiB")
