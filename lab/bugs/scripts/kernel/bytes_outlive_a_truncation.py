"""No fault, and one machine. A program stores to its mapping of a file, and then truncates that file. Other programs only open it
and close it again. Once `ftruncate` has returned, the bytes that it has cut off must be gone.

    bytes_outlive_a_truncation.py sent|position [control]

sent      `sendfile` must end at the new size.
position  An append must leave its descriptor just after the new end.
With `control`, nobody else opens the file.

Exits 1 if the old bytes or the old size show, 0 if not.
"""
import ctypes, mmap, os, random, signal, sys, time
from pathlib import Path
from common import judge, say

MODE, SECONDS, NEIGHBOURS = sys.argv[1], 20, 0 if "control" in sys.argv else 2
LONG, SHORT = 20_000, 4096
libc = ctypes.CDLL(None)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [ctypes.c_long] * 6


def case(c):
    path, neighbours = Path(c.mounts[0], "file"), []
    path.touch()
    for _ in range(NEIGHBOURS):
        neighbours.append(os.fork())
        while not neighbours[-1]:
            os.close(os.open(path, os.O_RDWR))
            time.sleep(random.uniform(0, 0.002))
    fd, (pipe_out, pipe_in) = os.open(path, os.O_RDWR), os.pipe()
    mapping = libc.mmap(0, LONG, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, 0)
    end, rounds, old = time.time() + SECONDS, 0, b""
    while time.time() < end and not old:
        rounds += 1
        os.pwrite(fd, b"w" * LONG, 0)
        os.fsync(fd)
        ctypes.string_at(mapping, LONG)
        ctypes.memset(mapping, ord("s"), 100)
        os.ftruncate(fd, SHORT)
        if MODE == "sent":
            sent = os.sendfile(pipe_in, fd, LONG - 4096, 4096)
            old = os.read(pipe_out, sent)
        else:
            os.pwritev(fd, [b"x"], -1, os.RWF_APPEND)
            old = b"" if os.lseek(fd, 0, 1) == SHORT + 1 else b"%d" % os.lseek(fd, 0, 1)
    for neighbour in neighbours:
        os.kill(neighbour, signal.SIGKILL)
        os.waitpid(neighbour, 0)
    say(f"round {rounds}: after a truncation to {SHORT} bytes, {MODE}: {old[:8] or 'right'}")
    return bool(old)


judge(case, 3, "--capacity", "256MiB")
