"""A program punches holes in a file that it has made, while others on its machine keep reading that. Once a call has
returned, its range must read as zeroes. In the control the file has no twin, since it was there before."""

import os
from pathlib import Path

from common import Cluster, say
from mounts import IS_CONTROL, Program, judge

os.environ["LARKFS_TWINS"] = "true"
BYTES, ROUNDS, READERS = 200_000, 20, 2
# 3 is FALLOC_FL_PUNCH_HOLE with FALLOC_FL_KEEP_SIZE.
PUNCH = f"libc.fallocate(file, 3, ctypes.c_long(0), ctypes.c_long({BYTES}))"


def case(cluster: Cluster) -> bool:
    path = Path(cluster.mounts[1], "image")
    if IS_CONTROL:
        path.touch()
    program, readers = Program(), [Program() for _ in range(READERS)]
    assert program(f"libc, file = ctypes.CDLL(None), os.open('{path}', os.O_RDWR | os.O_CREAT)") is None
    assert program(f"os.pwrite(file, b'x' * {BYTES}, 0)") == BYTES
    for reader in readers:
        assert reader(f"file, sink = os.open('{path}', os.O_RDONLY), os.open('{os.devnull}', os.O_WRONLY)") is None
        reader.begin(f"while True: os.sendfile(sink, file, 0, {BYTES})")
    left = []
    for _ in range(ROUNDS):
        assert program(f"os.pwrite(file, b'x' * {BYTES}, 0)") == BYTES
        assert program(PUNCH) == 0
        left.append(program(f"os.pread(file, {BYTES}, 0).count(b'x')"))
    assert all(reader.process.poll() is None for reader in readers)
    for reader in readers:
        reader.process.kill()
    say(sum(map(bool, left)), "of", ROUNDS, "holes still showed old bytes")
    return any(left)


judge(case, 3)
