"""A program keeps writing one number at a file's start and then past its end, while another reads with `O_DIRECT`.

Exits 1 if one read has a later number at the end than at the start.
"""

import mmap
import os
from functools import partial

from common import Cluster
from kernel_cases import in_background, main, save

FILES, STEPS, STEP_BYTES, READ_BYTES_MAX = 10, 120, 8000, 1020 << 10


def grow(path: str) -> None:
    file = os.open(path, os.O_RDWR)
    for number in range(1, STEPS):
        os.pwrite(file, bytes([number]), 0)
        os.pwrite(file, bytes([number]), number * STEP_BYTES)
    os.close(file)


def shows_one_version(_cluster: Cluster, here: str, _there: str, _third: str) -> tuple[bool, str]:
    buffer, reads, mixed = mmap.mmap(-1, READ_BYTES_MAX), 0, 0
    for number in range(FILES):
        save(path := f"{here}{number}", bytes(1000))
        reader = os.open(path, os.O_DIRECT | (os.O_RDWR if number % 2 else os.O_RDONLY))
        writer = in_background(partial(grow, path))
        while writer.is_alive():
            count = os.preadv(reader, [buffer], 0)
            reads, mixed = reads + 1, mixed + (buffer[0] < buffer[count - 1])
        assert os.preadv(reader, [buffer], 0) == (STEPS - 1) * STEP_BYTES + 1, writer.result
        os.close(reader)
    return mixed > 0, f"{mixed} of {reads} reads had a later write without an earlier one"


main([shows_one_version])
