"""A program stores to a shared mapping the bytes that are there already, and calls msync. POSIX asks for a new mtime.

Exits 1 if the file keeps its old one, and 0 if not.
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
    say("its mtime is", mtime := path.stat().st_mtime)
    return mtime == 1000


judge(case, 3, "--capacity", "128MiB")
