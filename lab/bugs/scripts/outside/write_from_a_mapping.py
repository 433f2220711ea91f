"""No fault. Node 0 appends to files while node 1 cuts them back to 6,000 bytes. On node 0, programs write those 6,000 bytes from a mapping to a local file.

Exits 1 if such a write fails or ends early within 40 s, 0 if none does, 2 if the case could not be set up.
"""
import mmap, os, random, signal, time
from pathlib import Path
from common import judge, say

FILES = 4
counts = memoryview(mmap.mmap(-1, 24)).cast("q")  # all writes, those that ended early, and those that failed


def append(path):
    fd = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(fd, b"a" * random.randint(1, 9000))
        if random.random() < 0.3:
            os.fsync(fd)
        time.sleep(random.expovariate(500))


def truncate(path):
    fd = os.open(path, os.O_WRONLY)
    while True:
        os.ftruncate(fd, 6000)
        time.sleep(random.expovariate(200))


def copy(path):
    pages, out = mmap.mmap(os.open(path, os.O_RDONLY), 6000, prot=mmap.PROT_READ), os.memfd_create("copy")
    while True:
        counts[0] += 1
        try:
            if os.pwrite(out, pages, 0) < 6000:
                counts[1] += 1
        except OSError:
            counts[2] += 1
        time.sleep(0.0005)


def start(role, path):
    if not (pid := os.fork()):
        try:
            role(path)
        finally:
            os._exit(1)
    return pid


def case(c):
    for file in range(FILES):
        Path(c.mounts[0], str(file)).write_bytes(b"a" * 6000)
    programs = [start(role, f"{c.mounts[node]}/{file}") for file in range(FILES) for role, node in ((append, 0), (copy, 0), (truncate, 1))]
    c.wait(lambda: counts[1] or counts[2], 40)
    for pid in programs:
        os.kill(pid, signal.SIGKILL)
    say(f"of {counts[0]} writes, {counts[1]} ended early and {counts[2]} failed")
    return bool(counts[1] or counts[2])


judge(case, 5, "--capacity", "256MiB")
