"""No fault. Node 0 appends to a file while node 1 cuts it back to 6,000 bytes. Those bytes exist throughout.

On node 0, a load of them through a mapping must not raise SIGBUS, and sendfile must not fail or give zeroes.
Exits 1 if one does within 40 s, 0 if none does, 2 if the case could not be set up.
"""
import ctypes, errno, mmap, os, random, shutil, signal, sys, tempfile, time
from pathlib import Path
from common import Cluster, say

LIBC = ctypes.CDLL(None, use_errno=True)
counts = memoryview(mmap.mmap(-1, 64)).cast("q")


def append(path):
    fd = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(fd, b"a" * random.randint(1, 9000))
        time.sleep(0.001)


def truncate(path):
    fd = os.open(path, os.O_WRONLY)
    while True:
        os.ftruncate(fd, 6000)
        time.sleep(0.003)


def load(path):
    pages = mmap.mmap(os.open(path, os.O_RDONLY), 6000, prot=mmap.PROT_READ)
    while True:
        counts[0] += 1
        counts[1] += pages[5999] != ord("a")
        time.sleep(0.0002)


def send(path):
    fd, out = os.open(path, os.O_RDONLY), os.memfd_create("copy")
    while True:
        os.lseek(out, 0, os.SEEK_SET)
        done = LIBC.sendfile(out, fd, ctypes.byref(ctypes.c_long(0)), ctypes.c_long(1 << 20))
        counts[2] += 1
        if done < 0:
            counts[3] += 1
            counts[4] = ctypes.get_errno()
        else:
            counts[5] += done < 6000
            counts[6] += os.pread(out, done, 0) != b"a" * done
        time.sleep(0.0002)


def start(role, path):
    if not (pid := os.fork()):
        try:
            role(path)
        finally:
            os._exit(1)
    return pid


def main():
    with tempfile.TemporaryDirectory() as home, Cluster(shutil.which("larkfs"), f"{home}/c", 5, "--capacity", "256MiB") as c:
        c.up()
        here, there = f"{c.mounts[0]}/file", f"{c.mounts[1]}/file"
        Path(here).write_bytes(b"a" * 6000)
        others, loader = [start(append, here), start(truncate, there), start(send, here)], start(load, here)
        signals, end = 0, time.time() + 40
        while time.time() < end and not (signals and counts[3]):
            time.sleep(0.05)
            if (status := os.waitpid(loader, os.WNOHANG))[0]:
                signals += os.WIFSIGNALED(status[1]) and os.WTERMSIG(status[1]) == signal.SIGBUS
                loader = start(load, here)
        for pid in *others, loader:
            os.kill(pid, signal.SIGKILL)
    say(f"{signals} of {counts[0]} loads got SIGBUS; {counts[3]} of {counts[2]} copies failed {errno.errorcode.get(counts[4], '')}, and {counts[5]} stopped before byte 6,000")
    say(f"wrong bytes: {counts[1]} loads, {counts[6]} copies")
    return int(bool(signals or counts[3] or counts[1] or counts[6]))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (AssertionError, OSError) as error:
        say("could not set the case up:", repr(error))
        sys.exit(2)
