"""No fault. A program closes a file that it has locked, and then another machine tries for that lock without waiting.

Exits 1 if it is ever refused, 0 if not, 2 if the case could not be set up.
"""
import fcntl, os, struct
from common import judge, say

ROUNDS = 100
WHOLE_FILE = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
WAYS = {
    "flock": lambda fd: fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB),
    "description": lambda fd: fcntl.fcntl(fd, fcntl.F_OFD_SETLK, WHOLE_FILE),
}


def is_refused(c, name, lock):
    first, second = (os.open(f"{mount}/{name}", os.O_RDWR | os.O_CREAT) for mount in c.mounts[:2])
    lock(first)
    os.close(first)
    try:
        lock(second)
    except BlockingIOError:
        return True
    finally:
        os.close(second)
    return False


def case(c):
    refused = {way: sum(is_refused(c, f"{way}{n}", lock) for n in range(ROUNDS)) for way, lock in WAYS.items()}
    say(f"refused, of {ROUNDS} each:", refused)
    return any(refused.values())


judge(case, 3, "--capacity", "256MiB")
