"""A node may not look into its programs. One of them keeps a log without O_APPEND, and another machine empties that, as in a rotation.

The next plain write must not fail. Exits 1 if it does, 0 if not, 2 if the case could not be set up.
"""
import ctypes, os
from common import judge, not_set_up, say


def case(c):
    c.binary = c.home / "unprivileged"
    c.binary.write_text('#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace,-dac_read_search larkfs "$@"\n')
    c.binary.chmod(0o755)
    c.stop(1), c.start(1, options=["--risk-wrong-answers"])
    if not c.wait(lambda: c.is_mounted(1) and c.is_ok()):
        return not_set_up()
    os.write(log := os.open(f"{c.mounts[1]}/log", os.O_WRONLY | os.O_CREAT), b"one\n")
    os.truncate(f"{c.mounts[0]}/log", 0)
    # Python itself would try again after EINTR.
    written = ctypes.CDLL(None, use_errno=True).write(log, b"two\n", 4)
    say(f"the write gave {written}, with errno {ctypes.get_errno()}")
    return written != 4


judge(case, 3, "--capacity", "256MiB")
