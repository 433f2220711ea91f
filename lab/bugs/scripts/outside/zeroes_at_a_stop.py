"""Node 0 appends to files while node 1 cuts them back to 6,000 bytes, and node 0 is stopped cleanly, again and again.

On node 0, sendfile may fail once the node is stopping, but must not give zeroes, which nobody has written.
Exits 1 if it gives them within 40 s, 0 if it does not, 2 if the case could not be set up.
"""
import mmap, os, random, signal, time
from pathlib import Path
from common import judge, say

FILES = 6
found = memoryview(mmap.mmap(-1, 24)).cast("d")  # when a wrong copy ended, its length, and its zeroes


def append(path):
    fd = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(fd, b"a" * random.randint(1, 9000))
        if random.random() < 0.3:
            os.fsync(fd)
        time.sleep(random.expovariate(300))


def truncate(path):
    fd = os.open(path, os.O_WRONLY)
    while True:
        os.ftruncate(fd, 6000)
        time.sleep(random.expovariate(50))


def send(path):
    fd, out = os.open(path, os.O_RDONLY), os.memfd_create("copy")
    while True:
        os.lseek(out, 0, os.SEEK_SET)
        try:
            data = os.pread(out, os.sendfile(out, fd, 0, 200_000), 0)
        except OSError:
            data = b""
        if 0 in data:
            found[0], found[1], found[2] = time.time(), len(data), data.count(0)
        time.sleep(0.002)


def start(role, path):
    if not (pid := os.fork()):
        try:
            role(path)
        finally:
            os._exit(1)
    return pid


def case(c):
    end, turn = time.time() + 40, 0
    while time.time() < end:
        turn += 1
        names = [f"{turn}.{file}" for file in range(FILES)]
        for name in names:
            Path(c.mounts[0], name).write_bytes(b"a" * 6000)
        programs = [start(role, f"{c.mounts[node]}/{name}") for name in names for role, node in ((append, 0), (send, 0), (send, 0), (truncate, 1))]
        time.sleep(0.7)
        stopped = time.time()
        c.stop(0)
        for pid in programs:
            os.kill(pid, signal.SIGKILL)
        for pid in programs:
            os.waitpid(pid, 0)
        if found[0]:
            say(f"stop {turn}: a copy of {found[1]:.0f} bytes had {found[2]:.0f} zeroes, {found[0] - stopped:+.3f} s from the signal")
            return True
        c.start(0)
        assert c.wait(lambda: c.is_mounted(0))
    say(f"no copy had zeroes in {turn} stops")
    return False


judge(case, 5, "--capacity", "256MiB")
