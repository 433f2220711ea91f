"""An exclusive `flock` on a directory must keep other machines out, or be refused.

Exits 1 if two machines hold it at once.
"""
import fcntl
from common import *


def takes(path):
    try:
        fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    except OSError:
        return False


def main(cluster):
    os.mkdir(f"{cluster.mounts[0]}/shots")
    holders = sum(takes(f"{mount}/shots") for mount in cluster.mounts)
    say(f"{holders} machines hold the lock")
    return holders > 1


judge(main, 3, "--capacity", "256MiB")
