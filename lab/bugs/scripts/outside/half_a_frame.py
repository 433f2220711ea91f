"""A program has written a whole frame, of which half is saved, when its node is paused. Another machine gives the frame a new name.

Exits 1 if that succeeds and a load finds only a part, 0 if not, 2 if the case could not be set up.
"""
import os, signal
from pathlib import Path
from common import judge, say


def case(c):
    there = Path(c.mounts[0])
    fd = os.open(f"{c.mounts[4]}/draft", os.O_WRONLY | os.O_CREAT)
    os.write(fd, b"first half"), os.fsync(fd), os.write(fd, b", second half")
    c.processes[4].send_signal(signal.SIGSTOP)
    try:
        os.rename(there / "draft", there / "frame")
        found = (there / "frame").read_bytes()
    except OSError as error:
        say("it was refused:", error)
        return False
    finally:
        c.processes[4].send_signal(signal.SIGCONT)
    say("the frame holds", found)
    return found != b"first half, second half"


judge(case, 5, "--capacity", "256MiB")
