"""A node may not look into its programs. An asynchronous write fails on a bad buffer while that node is paused, so its kernel truncates the file to an old size.

That must not cut off another machine's save. A program's own truncations to that size, and to the true one, must still work.
Exits 1 if either is not so, 0 if both are, 2 if the case could not be set up.
"""
import os, signal, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from common import judge, not_set_up, say

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import aio_write


def after_a_missed_save(c, name, call):
    here, there = (Path(c.mounts[node], name) for node in (1, 0))
    fd = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    os.write(fd, b"one "), os.fsync(fd)
    with ThreadPoolExecutor() as threads:
        c.processes[1].send_signal(signal.SIGSTOP)
        with open(there, "ab") as other:
            other.write(b"two")
        outcome = threads.submit(call, fd)
        time.sleep(0.5)
        c.processes[1].send_signal(signal.SIGCONT)
    os.close(fd)
    say(f"{name} gave {outcome.exception()!r}, and left {there.read_bytes()}")
    return there.read_bytes()


def case(c):
    c.binary = c.home / "unprivileged"
    c.binary.write_text('#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace,-dac_read_search larkfs "$@"\n')
    c.binary.chmod(0o755)
    c.stop(1), c.start(1, options=["--risk-wrong-answers"])
    if not c.wait(lambda: c.is_mounted(1) and c.is_ok()):
        return not_set_up()
    with open(f"{c.mounts[1]}/same", "wb", buffering=0) as file:
        file.write(b"same"), os.utime(file.fileno(), (1, 1)), file.truncate()
    same = os.stat(f"{c.mounts[0]}/same")
    # Python makes the second call again after EINTR.
    calls = {"write": lambda fd: aio_write(fd, None, 4), "truncation": lambda fd: os.ftruncate(fd, 4)}
    found = [after_a_missed_save(c, *it) for it in calls.items()]
    return found != [b"one two", b"one "] or same.st_size != 4 or same.st_mtime == 1


judge(case, 5, "--capacity", "256MiB")
