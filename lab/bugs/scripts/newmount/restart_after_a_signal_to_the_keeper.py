"""The keeper gets `SIGTERM`, which seems to do nothing. A later `larkfs restart` that gives 0 must keep a program's
open file and its lock. The control sends no signal."""

import fcntl
import os
import signal
import time

from common import run, say
from mounts import IS_CONTROL, Program, attempt, judge


def case(cluster):
    program = Program()
    assert (
        program(
            f"file = os.open('{cluster.mounts[1]}/scene', os.O_RDWR | os.O_CREAT); fcntl.flock(file, fcntl.LOCK_EX); os.write(file, b'saved')"  # noqa: E501
        )
        is None
    )
    if not IS_CONTROL:
        os.kill(int((cluster.disk(1) / "data/keeper").read_text().split()[0]), signal.SIGTERM)
    time.sleep(5)
    say(
        "status is",
        cluster.status(1)["health"],
        "and the restart gives",
        run("larkfs", "restart", cluster.mounts[1])[0],
    )
    say("a read of the open file gives", seen := program("os.pread(file, 9, 0)", 15))
    with open(f"{cluster.mounts[2]}/scene") as file:
        say(
            "another machine's try for the lock gives",
            taken := attempt(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB),
        )
    return (seen, taken) != (b"saved", "EAGAIN")


judge(case, 3)
