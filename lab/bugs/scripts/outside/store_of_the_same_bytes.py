"""A program stores to a shared mapping the bytes that are there already, and calls msync. POSIX asks for a new mtime.

Exits 1 if the file keeps its old one, or if such a store undoes the times that are set after it.
"""
import mmap, os
from pathlib import Path
from common import judge, say


def case(c):
    path = Path(c.mounts[0], "file")
    path.write_bytes(b"same")
    os.utime(path, (1000, 1000))
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        pages[:] = b"same"
        pages.flush()
        say("after msync, its mtime is", stamped := Path(c.mounts[1], "file").stat().st_mtime)
        pages[:] = b"same"
        os.utime(path, (2000, 2000))
    say("after utime and close, it is", kept := path.stat().st_mtime)
    return stamped == 1000 or kept != 2000


judge(case, 3, "--capacity", "128MiB")
