"""A program makes a file with O_RDONLY | O_CREAT, as flock(1) does, and its node is paused. Nothing can have been lost.

Exits 1 if another machine is refused an fsync or a rename of that file, 0 if not, 2 if the case could not be set up.
"""
import os, signal
from pathlib import Path
from common import judge, say


def case(c):
    there = Path(c.mounts[0])
    (there / "old").write_bytes(b"old")
    os.open(f"{c.mounts[2]}/new", os.O_RDONLY | os.O_CREAT)
    c.processes[2].send_signal(signal.SIGSTOP)
    try:
        os.rename(there / "new", there / "old")
        os.fsync(os.open(there / "old", os.O_RDONLY))
    except OSError as error:
        say("it was refused:", error)
        return True
    finally:
        c.processes[2].send_signal(signal.SIGCONT)
    return False


judge(case, 3, "--capacity", "256MiB")
