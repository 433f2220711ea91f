#!/usr/bin/env python3
"""A job has stored to a mapping, and is killed. It is slow to end, as a large program is, so its pages are still dirty
when it is run again in place on another node. Its stores may not land on that. No node fails.
"""
import ctypes, mmap, os, signal
from pathlib import Path
from common import judge, not_set_up, run, say

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_O_TRACEEXIT = 17, 0x4206, 0x40


def ptrace(request, process, data=0):
    assert ctypes.CDLL(None).ptrace(*map(ctypes.c_long, (request, process, 0, data))) == 0


def case(cluster):
    first, second = (Path(cluster.mounts[node], "frame") for node in (1, 2))
    first.write_bytes(bytes(4096))
    has_stored, report = os.pipe()
    if (job := os.fork()) == 0:
        pages = mmap.mmap(os.open(first, os.O_RDWR), 0)
        pages[:] = b"K" * 4096
        os.write(report, b".")
        signal.pause()
    os.read(has_stored, 1)
    # This stops it at the start of its exit.
    ptrace(PTRACE_SEIZE, job, PTRACE_O_TRACEEXIT)
    os.kill(job, signal.SIGKILL)
    if not os.WIFSTOPPED(os.waitpid(job, 0)[1]):
        return not_set_up()
    with open(second, "r+b") as file:
        file.write(b"second try")
    ptrace(PTRACE_DETACH, job)
    os.waitpid(job, 0)
    run("sync", first)
    found = second.read_bytes()[:10]
    say(f"the file begins with {found}")
    return found != b"second try"


judge(case, 3, "--capacity", "256MiB")
