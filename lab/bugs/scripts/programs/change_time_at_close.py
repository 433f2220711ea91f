"""No fault, and one machine. Nothing touches a file between `fstat` and `close`, so its change time must stay. Git relies on that.

Exits 1 if the time changes, 0 if not.
"""
import os
from common import judge, say


def case(cluster):
    with open(path := f"{cluster.mounts[0]}/file", "wb", 0) as file:
        file.write(b"x")
        before = os.fstat(file.fileno()).st_ctime_ns
    shift = os.stat(path).st_ctime_ns - before
    say(f"close has moved the change time by {shift} ns")
    return shift != 0


judge(case, 3, "--capacity", "256MiB")
