"""No fault. Node 0 appends to a file, with fsync. Node 1 cuts it back to 6,000 bytes now and then. Node 2 stores to byte 5,999
through a shared mapping. Nobody ever writes a zero or makes a hole, so no read() may give one.

Exits 1 if one does within 120 s, 0 if none does, 2 if the case could not be set up.
"""
import ctypes, mmap, os, random, shutil, signal, sys, tempfile, time
from pathlib import Path
from common import Cluster, say

LIBC, FILES, BASE = ctypes.CDLL(None), 8, 6000
LIBC.mmap.restype = ctypes.c_void_p
found = memoryview(mmap.mmap(-1, 64)).cast("q")


def append(path):
    fd = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(fd, b"a" * 100)
        os.fsync(fd)
        yield 0.003


def truncate(path):
    fd = os.open(path, os.O_WRONLY)
    while True:
        os.ftruncate(fd, BASE)
        yield 0.008


def store(path):
    """The kernel makes the store, so that a failed fill gives an error and no signal."""
    at = LIBC.mmap(None, ctypes.c_long(8192), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, os.open(path, os.O_RDWR), ctypes.c_long(0))
    os.write(source := os.memfd_create("a"), b"a")
    while True:
        LIBC.pread(source, ctypes.c_void_p(at + BASE - 1), ctypes.c_long(1), ctypes.c_long(0))
        if random.random() < 0.5:
            LIBC.msync(ctypes.c_void_p(at), ctypes.c_long(8192), 4)
        yield 0.002


def read(path):
    fd = os.open(path, os.O_RDONLY)
    while True:
        data = os.pread(fd, 1 << 16, 0)
        found[0] += 1
        if 0 in data:
            found[2], found[3], found[4], found[1] = data.count(0), data.find(0), len(data), 1
        yield 0.004


def start(role, path):
    if not (pid := os.fork()):
        try:
            random.seed()
            for pause in role(path):
                time.sleep(random.expovariate(1 / pause))
        finally:
            os._exit(1)
    return pid


def main():
    with tempfile.TemporaryDirectory() as home, Cluster(shutil.which("larkfs"), f"{home}/c", 5, "--capacity", "256MiB") as c:
        c.up()
        pids, began = [], time.time()
        for file in range(FILES):
            Path(c.mounts[file % 5], str(file)).write_bytes(b"a" * BASE)
            pids += [start(role, f"{mount}/{file}") for role, mount in zip((append, truncate, store, read), c.mounts)]
        c.wait(lambda: found[1], 120)
        took = time.time() - began
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
    say(f"after {took:.0f} s and {found[0]} reads: " + (f"a read of {found[4]} bytes had {found[2]} zeroes, from byte {found[3]} on" if found[1] else "no zeroes"))
    return found[1]


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (AssertionError, OSError) as error:
        say("could not set the case up:", repr(error))
        sys.exit(2)
