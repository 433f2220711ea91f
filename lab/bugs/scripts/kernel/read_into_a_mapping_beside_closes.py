"""No fault, and one machine. A program reads one file into a shared mapping of another, while other programs open the mapped
file for writing and close it. No read may fail. With `control`, they open it only for reading.

Exits 1 if a read fails, 0 if none does.
"""
import mmap, os, random, signal, sys, time
from pathlib import Path
from common import judge, say

SECONDS, NEIGHBOURS, BYTES = 10, 4, 64 << 10


def case(c):
    source, target = Path(c.mounts[0], "source"), Path(c.mounts[0], "target")
    source.write_bytes(random.randbytes(BYTES))
    target.write_bytes(bytes(BYTES))
    neighbours = []
    for _ in range(NEIGHBOURS):
        neighbours.append(os.fork())
        while not neighbours[-1]:
            with open(target, "rb" if "control" in sys.argv else "r+b"):
                time.sleep(random.uniform(0, 0.005))
    end, reads = time.time() + SECONDS, 0
    try:
        while time.time() < end:
            with open(source, "rb", 0) as given, open(target, "r+b") as file, mmap.mmap(file.fileno(), BYTES) as mapping:
                reads += 1
                try:
                    given.readinto(mapping)
                except OSError as error:
                    say(f"read {reads} has failed: {error}")
                    return True
    finally:
        for neighbour in neighbours:
            os.kill(neighbour, signal.SIGKILL)
    say(f"{reads} reads were right")
    return False


judge(case, 3, "--capacity", "256MiB")
