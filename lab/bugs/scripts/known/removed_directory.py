"""A program whose working directory has been removed can still `stat` it, as on a local disk.

Exits 1 if that gives `ESTALE` within 30 s.
"""
import errno
from common import *


def is_stale():
    try:
        os.stat(".")
        return False
    except OSError as error:
        if error.errno != errno.ESTALE:
            raise
        return True


def main(cluster):
    os.mkdir(f"{cluster.mounts[0]}/scratch")
    os.chdir(f"{cluster.mounts[0]}/scratch")
    os.rmdir(f"{cluster.mounts[1]}/scratch")
    shows = cluster.wait(is_stale, 30)
    os.chdir("/")
    say("stat of the removed directory", "gives ESTALE" if shows else "works")
    return shows


judge(main, 3, "--capacity", "256MiB")
