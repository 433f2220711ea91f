"""No fault, and one machine. A program has sized a file and stored to its mapping, and still runs. `tar --sparse` must archive
the bytes that `read` gives. With `control`, the file is on the local disk.

Exits 1 if the archive has only zeroes, 0 if it is right.
"""
import mmap, os, signal, sys, time
from pathlib import Path
from common import judge, run, say

BYTES = 1 << 20


def case(c):
    top, (is_stored, stored) = c.home if "control" in sys.argv else c.mounts[0], os.pipe()
    if not (program := os.fork()):
        fd = os.open(f"{top}/cache", os.O_RDWR | os.O_CREAT)
        os.ftruncate(fd, BYTES)
        mapping = mmap.mmap(fd, BYTES)
        mapping[:] = b"x" * BYTES
        os.write(stored, b".")
        signal.pause()
    os.read(is_stored, 1)
    time.sleep(3)
    blocks = os.stat(f"{top}/cache").st_blocks
    status, warning = run("tar", "--sparse", "-cf", c.home / "all.tar", "-C", top, "cache")
    # The stores give the file new times as they are collected, which `tar` may notice.
    assert status == 0 or status == 1 and "file changed as we read it" in warning, warning
    archived, read = run("tar", "-xOf", c.home / "all.tar")[1].count("x"), Path(top, "cache").read_text().count("x")
    os.kill(program, signal.SIGKILL)
    say(f"st_blocks was {blocks}, and tar gave {status}; of the stored bytes the archive has {archived}, and read gives {read}")
    return archived != BYTES


judge(case, 3, "--capacity", "256MiB")
