"""No fault, and one machine. A program fills its child's shared mapping by `process_vm_writev`, as MPI does for a large message.

    [CASE]    `reader` (8 MiB, and another program maps the file again and again), `large` (160 MiB, and nobody else uses it),
              or a control: `small` (8 MiB, alone), `stores` (160 MiB by plain stores), `local` (160 MiB on a local disk)

Exits 1 if a byte is missing on another machine after `msync` has succeeded, 0 if not, and 2 if a call has failed.
"""
import ctypes, mmap, os, signal, sys
from pathlib import Path
from common import judge, say

libc, Long = ctypes.CDLL(None, use_errno=True), ctypes.c_long
CASE = (sys.argv + ["reader"])[1]
SIZE = (8 if CASE in ("small", "reader") else 160) << 20
DATA = b"d" * SIZE


def fork(action):
    if not (child := os.fork()):
        try:
            action()
        finally:
            os._exit(0)
    return child


def map_for_ever(path):
    with open(path, "r+b") as file:
        while True:
            mmap.mmap(file.fileno(), 0).close()


def fill(mapping, owner):
    if CASE == "stores":
        mapping[:] = DATA
        return
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    source, target = (Long * 2)(ctypes.cast(DATA, ctypes.c_void_p).value, SIZE), (Long * 2)(address, SIZE)
    if libc.process_vm_writev(owner, source, Long(1), target, Long(1), Long(0)) != SIZE:
        raise OSError(ctypes.get_errno(), "process_vm_writev has not written all the bytes")


def missing(here, there):
    with open(here, "w+b") as file:
        file.truncate(SIZE)
        with mmap.mmap(file.fileno(), SIZE) as mapping:
            owner = fork(lambda: map_for_ever(here) if CASE == "reader" else signal.pause())
            try:
                fill(mapping, owner)
                mapping.flush()
                os.fsync(file.fileno())
            finally:
                os.kill(owner, signal.SIGKILL)
                os.waitpid(owner, 0)
    lost = Path(there).read_bytes().count(0)
    os.unlink(here)
    return lost


def case(cluster):
    here, there = [f"{cluster.home if CASE == 'local' else it}/file" for it in cluster.mounts[:2]]
    try:
        lost = next(filter(None, (missing(here, there) for _ in range(3))), 0)
    except OSError as error:
        say(f"a call has failed: {error}")
        return 2
    say(f"{lost} bytes are zeroes after a successful msync and fsync")
    return lost > 0


judge(case, 3, "--capacity", "1GiB")
