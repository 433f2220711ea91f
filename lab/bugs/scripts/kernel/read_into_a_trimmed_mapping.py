"""No fault. One thread reads a file that another machine has open and has just written, straight into a shared
mapping of an output. A second thread trims that output's unused tail, which drops its pages.

Exits 1 if every call succeeds and pages of the output are wrong.
"""

import ctypes
import mmap
import os
import threading

from common import judge, say

PAGE, STEP, SIZE = 4096, 256 << 10, 16 << 20
libc = ctypes.CDLL(None, use_errno=True)
libc.pread.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long]


def attempt(here, there, third, name):
    data, is_done = os.urandom(SIZE), threading.Event()
    writer = os.open(f"{there}/{name}.source", os.O_WRONLY | os.O_CREAT)
    os.write(writer, data), os.fsync(writer)
    os.write(writer, b"more")
    source = os.open(f"{here}/{name}.source", os.O_RDONLY)
    output = os.open(f"{here}/{name}", os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, 16 * SIZE)
    mapping = mmap.mmap(output, SIZE)
    start = ctypes.addressof(ctypes.c_char.from_buffer(mapping))

    def trim():
        while not is_done.wait(0.001):
            os.ftruncate(output, os.fstat(output).st_size - PAGE)

    (trimmer := threading.Thread(target=trim)).start()
    counts = [libc.pread(source, start + at, STEP, at) for at in range(0, SIZE, STEP)]
    is_done.set(), trimmer.join(), mapping.flush(), os.fsync(output)
    assert set(counts) == {STEP}, "a read was short"
    found = os.pread(os.open(f"{third}/{name}", os.O_RDONLY), SIZE, 0)
    mapping = None
    return sum(found[at : at + PAGE] != data[at : at + PAGE] for at in range(0, SIZE, PAGE))


def case(cluster):
    wrong = [attempt(*cluster.mounts, f"output{number}") for number in range(15)]
    say(f"every call succeeded; wrong pages among {SIZE // PAGE}, in each try: {wrong}")
    return any(wrong)


judge(case, 3, "--capacity", "1GiB")
