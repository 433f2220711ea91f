"""Two nodes may not look into their programs. Their machines take turns, so no race is needed.

An append with RWF_APPEND must not land on another machine's save, whether that was made just after it or while its node was paused.
Plain writes must not fail, though they are at the place where the file ended until another machine wrote.
Exits 1 if a saved record is missing or a plain write fails, 0 if not, 2 if the case could not be set up.
"""
import ctypes, os, signal
from pathlib import Path
from common import judge, not_set_up, say

LIBC = ctypes.CDLL(None, use_errno=True)


def write_once(fd, data, offset):
    """Python itself would try again after EINTR."""
    return LIBC.pwrite(fd, data, ctypes.c_size_t(len(data)), ctypes.c_long(offset)) == len(data)


def case(c):
    c.binary = c.home / "unprivileged"
    c.binary.write_text('#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace,-dac_read_search larkfs "$@"\n')
    c.binary.chmod(0o755)
    for node in 1, 2:
        c.stop(node), c.start(node, options=["--risk-wrong-answers"])
    if not c.wait(lambda: c.is_mounted(1) and c.is_mounted(2) and c.is_ok()):
        return not_set_up()
    open_on_both = lambda name: [os.open(f"{c.mounts[node]}/{name}", os.O_WRONLY | os.O_CREAT) for node in (1, 2)]

    one, two = open_on_both("log")
    for fd, record in (one, b"a"), (one, b"b"), (one, b"c"), (two, b"d"):
        os.pwritev(fd, [record], 0, os.RWF_APPEND)
    os.fsync(two), os.fsync(one)

    first, second = open_on_both("table")
    failures = 0
    for page in range(10):
        for fd, byte in (first, b"x"), (second, b"y"):
            failures += not write_once(fd, byte * 512, page * 512)
            os.fsync(fd)
    table = Path(c.mounts[0], "table").read_bytes()

    c.processes[1].send_signal(signal.SIGSTOP)
    os.pwritev(two, [b"e"], 0, os.RWF_APPEND), os.fsync(two)
    c.processes[1].send_signal(signal.SIGCONT)
    os.pwritev(one, [b"f"], 0, os.RWF_APPEND), os.fsync(one)
    log = Path(c.mounts[0], "log").read_bytes()
    say(f"the log has {log}, and {failures} plain writes failed")
    return sorted(log) != list(b"abcdef") or failures > 0 or table != b"y" * 5120


judge(case, 5, "--capacity", "256MiB")
