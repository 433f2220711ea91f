"""A node may not look into its programs, and is paused while another machine saves a shorter version of a file.

An asynchronous write then fails on a bad buffer, so the kernel truncates the file to its own old size.
Exits 1 if that adds zeroes to the save, 0 if not, 2 if the case could not be set up.
"""
import os, signal, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from common import judge, not_set_up, say

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import aio_write


def case(c):
    c.binary = c.home / "unprivileged"
    c.binary.write_text('#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace,-dac_read_search larkfs "$@"\n')
    c.binary.chmod(0o755)
    c.stop(1), c.start(1, options=["--risk-wrong-answers"])
    if not c.wait(lambda: c.is_mounted(1) and c.is_ok()):
        return not_set_up()
    here, there = (Path(c.mounts[node], "file") for node in (1, 0))
    os.write(fd := os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT), b"long"), os.fsync(fd)
    with ThreadPoolExecutor() as threads:
        c.processes[1].send_signal(signal.SIGSTOP)
        there.write_bytes(b"x")
        outcome = threads.submit(aio_write, fd, None, 4)
        time.sleep(0.5)
        c.processes[1].send_signal(signal.SIGCONT)
    os.close(fd)
    say(f"the write gave {outcome.exception()!r}, and left {there.read_bytes()}")
    return there.read_bytes() != b"x"


judge(case, 4, "--capacity", "256MiB")
