"""A node may not look into its programs. Their truncations to a size that the file had before must work, and so must their writes there.

Only after a pause may such a truncation give EINTR, and then a program that repeats it with no break must get through.
Exits 1 if that is not so, 0 if it is, 2 if the case could not be set up.
"""
import ctypes, errno, os, signal, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from common import judge, not_set_up, say

LIBC = ctypes.CDLL(None, use_errno=True)
TRIES_MAX = 100


def tries_to_truncate(fd, size):
    """Python itself would try again after EINTR."""
    for tries in range(1, TRIES_MAX):
        if LIBC.ftruncate(fd, ctypes.c_long(size)) == 0:
            return tries
        if ctypes.get_errno() != errno.EINTR:
            break
    return None


def case(c):
    c.binary = c.home / "unprivileged"
    c.binary.write_text('#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace,-dac_read_search larkfs "$@"\n')
    c.binary.chmod(0o755)
    c.stop(1), c.start(1, options=["--risk-wrong-answers"])
    if not c.wait(lambda: c.is_mounted(1) and c.is_ok()):
        return not_set_up()
    here, there = (Path(c.mounts[node], "file") for node in (1, 0))
    os.write(fd := os.open(here, os.O_WRONLY | os.O_CREAT), b"long"), os.fsync(fd)
    tries = [tries_to_truncate(fd, size) for size in (0, 4, 0)]
    has_written = LIBC.write(fd, b"er", 2) == 2
    tries.append(tries_to_truncate(os.open(here, os.O_WRONLY | os.O_TRUNC), 6))
    with ThreadPoolExecutor() as threads:
        c.processes[1].send_signal(signal.SIGSTOP)
        there.write_bytes(b"x")
        after_pause = threads.submit(tries_to_truncate, fd, 6)
        time.sleep(0.5)
        c.processes[1].send_signal(signal.SIGCONT)
    found = there.read_bytes()
    say(f"the truncations took {tries} tries, and {after_pause.result()} after the pause; written: {has_written}; the file has {found}")
    return tries != [1] * 4 or not has_written or found != b"x" + bytes(5)


judge(case, 4, "--capacity", "256MiB")
