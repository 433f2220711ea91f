"""No fault. A long `read` must not end before the end of its file, since many programs take that for the end.

Node 1 reads the first 16 MiB of a file in one call, again and again, while the file changes in the way that is named.
Exits 1 if a read is short.
"""
import threading
from common import *

SIZE, SECONDS = 16 << 20, 5


def keep_changing(is_over, path, flags, change):
    fd = os.open(path, os.O_WRONLY | flags)
    while not is_over.is_set():
        change(fd)
    os.close(fd)


def count_short_reads(path, *changer):
    is_over, reader, lengths = threading.Event(), os.open(path, os.O_RDONLY), []
    (thread := threading.Thread(target=keep_changing, args=(is_over, *changer))).start()
    deadline = time.time() + SECONDS
    while time.time() < deadline or len(lengths) < 3:
        lengths.append(len(os.pread(reader, SIZE, 0)))
    is_over.set(), thread.join(), os.close(reader)
    return sum(length < SIZE for length in lengths), len(lengths)


def main(cluster):
    there, here = (f"{mount}/file" for mount in cluster.mounts[:2])
    append = lambda fd: (os.write(fd, b"a line\n"), time.sleep(0.001))
    save = lambda fd: (os.pwrite(fd, b"x", random.randrange(SIZE)), os.fsync(fd))
    changers = {
        "appends here": (here, os.O_APPEND, append),
        "appends there": (there, os.O_APPEND, append),
        "saves here": (here, 0, save),
        "saves there": (there, 0, save),
    }
    Path(there).write_bytes(random.randbytes(SIZE))
    shows = False
    for patches in 0, 1000, 5000:
        with open(there, "r+b", buffering=0) as file:
            for patch in range(patches):
                os.pwrite(file.fileno(), b"p" * 64, patch * (SIZE // patches))
        for name, changer in changers.items():
            short, reads = count_short_reads(here, *changer)
            say(f"{patches} patches, {name}: {short} of {reads} reads were short")
            shows |= short > 0
    return shows


judge(main, 3, "--capacity", "256MiB")
