"""Programs on three machines move directories onto one name without replacing it, and exit. All but one are refused.

A loser that was sent back must not keep its turn. Exits 1 if any move, or one made afterwards, takes over 5 s.
"""

import ctypes
import os
import time

from common import judge, say

AT_FDCWD, RENAME_NOREPLACE, ROUNDS, PROGRAMS = -100, 1, 8, 9


def race(cluster, round_number):
    """Returns how long the programs took, with a later move."""
    top, (go, tell), movers = f"round{round_number}", os.pipe(), []
    for number in range(PROGRAMS + 1):
        os.makedirs(f"{cluster.mounts[0]}/{top}/{number}")
    for mount in cluster.mounts:
        [os.stat(entry) for entry in os.scandir(f"{mount}/{top}")]
    for number in range(PROGRAMS):
        if not (child := os.fork()):
            os.chdir(f"{cluster.mounts[number % 3]}/{top}"), os.close(tell), os.read(go, 1)
            ctypes.CDLL(None).renameat2(AT_FDCWD, b"%d" % number, AT_FDCWD, b"final", RENAME_NOREPLACE)
            os._exit(0)
        movers.append(child)
    time.sleep(0.2)
    began = time.monotonic()
    os.close(tell), os.close(go), [os.waitpid(it, 0) for it in movers]
    os.rename(f"{cluster.mounts[0]}/{top}/{PROGRAMS}", f"{cluster.mounts[0]}/{top}/later")
    return time.monotonic() - began


def case(cluster):
    for round_number in range(ROUNDS):
        say(f"round {round_number} took {(seconds := race(cluster, round_number)):.1f} s")
        if seconds > 5:
            return True
    return False


judge(case, 3)
