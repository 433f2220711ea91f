"""Appends through AIO and io_uring are made while their node is paused, to files that are open for reading too.

Exits 1 if one fails, or if a file's bytes, size or position are wrong afterwards. With `unadvanced`, the append at the
descriptor's position may also leave that at the start of its bytes, which is bug L51.
"""
import os, signal, sys, threading, time
from pathlib import Path
from common import each, judge, say

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import aio_write, aio_writes, ring_write

AT_POSITION = 2**64 - 1


def at_position(file):
    """It may be refused once, since the kernel would give it a wrong position."""
    try:
        ring_write(file, b"two ", AT_POSITION, os.RWF_APPEND)
    except BlockingIOError:
        ring_write(file, b"two ", AT_POSITION, os.RWF_APPEND)


# Each with the position that it must leave.
WAYS = [
    (lambda file: aio_write(file, b"two ", 0, os.RWF_APPEND), 0),
    (lambda file: aio_writes(file, [(b"tw", 0, os.RWF_APPEND), (b"o ", 0, os.RWF_APPEND)]), 0),
    (lambda file: ring_write(file, b"two ", 0, os.RWF_APPEND), 0),
    (at_position, 8),
]


def case(cluster):
    def is_wrong(number):
        (append, position), file = WAYS[number], files[number]
        try:
            append(file)
        except OSError as error:
            say(number, error)
            return True
        seen = [os.lseek(file, 0, os.SEEK_CUR), os.pwritev(file, [b"three"], -1, os.RWF_APPEND), os.lseek(file, 0, os.SEEK_CUR)]
        os.fsync(file)
        seen += [os.fstat(file).st_size, Path(cluster.mounts[1], str(number)).read_bytes()]
        say(number, seen)
        is_excused = append is at_position and seen[0] == 4 and sys.argv[1:] == ["unadvanced"]
        return seen != [4 if is_excused else position, 5, 13, 13, b"one two three"]

    paths = [Path(cluster.mounts[0], str(number)) for number in range(len(WAYS))]
    files = [(path.write_bytes(b"one "), os.open(path, os.O_RDWR))[1] for path in paths]
    cluster.processes[0].send_signal(signal.SIGSTOP), time.sleep(5)
    threading.Timer(1, cluster.processes[0].send_signal, [signal.SIGCONT]).start()
    return any(each(is_wrong, range(len(WAYS))))


judge(case, 3, "--capacity", "256MiB")
