"""Five processes on three nodes each own every fifth 16 bytes of a few pages, and do everything to them at random.

Each must always find its own bytes as it left them. This is for trying a cure of written_pages.py. Exits 1 on a wrong byte.
"""
from kernel_cases import *

import random
SIZE, CELL, SECONDS = 6 * PAGE - 100, 16, 25
CALLS = "store fill_page msync remap reopen pwrite pread load sendfile utime punch copy".split()


def act(me, path, elsewhere, calls, wrong):
    def check(data):
        if any(data[at:at + CELL] != model[at] for at in model):
            wrong[me] = 1
            os._exit(say(f"process {me} finds wrong bytes after {done[-8:]}") or 0)

    def store(at, value):
        model[at] = value
        map.store(at, value)
    choices, model, done = random.Random(me), {at: bytes(CELL) for at in range(me * CELL, SIZE - CELL, 5 * CELL)}, []
    fd, other, sink = os.open(path, os.O_RDWR), os.open(elsewhere, os.O_RDONLY), os.open(os.devnull, os.O_WRONLY)
    map, end = Map(fd, SIZE), time.time() + SECONDS
    while time.time() < end:
        call, (at, source) = choices.choice(calls), choices.sample(list(model), 2)
        value = choices.choice([bytes(CELL), b"1" * CELL, choices.randbytes(CELL)])
        done.append(call)
        if call == "store":
            store(at, value)
        elif call == "fill_page":
            [store(it, choices.randbytes(CELL)) for it in model if it // PAGE == at // PAGE]
        elif call == "msync":
            map.sync(), check(os.pread(other, SIZE, 0))
        elif call in ("remap", "reopen"):
            map.unmap()
            if call == "reopen":
                os.close(fd), check(os.pread(other, SIZE, 0))
                fd = os.open(path, os.O_RDWR)
            map = Map(fd, SIZE)
        elif call == "pwrite" and os.pwrite(fd, value, at):
            model[at] = value
        elif call == "punch" and libc.fallocate(fd, 3, ctypes.c_long(at), ctypes.c_long(CELL)) == 0:
            model[at] = bytes(CELL)
        elif call == "copy" and os.copy_file_range(fd, fd, CELL, source, at):
            model[at] = model[source]
        elif call in ("pread", "load"):
            check(os.pread(fd, SIZE, 0) if call == "pread" else map.load(0, SIZE))
        elif call == "sendfile":
            os.sendfile(sink, fd, 0, SIZE)
        elif call == "utime":
            os.utime(fd)
        elif call == "resize":
            os.ftruncate(fd, SIZE + choices.randrange(3 * PAGE))
    map.sync(), check(os.pread(other, SIZE, 0))
    wrong[me] = 2


def storm(a, b, c, calls):
    save(a, bytes(SIZE))
    wrong = mmap.mmap(-1, 5)
    [os.waitpid(it, 0) for it in [in_child(lambda: act(me, path, c, calls, wrong)) for me, path in enumerate((a, a, b, b, c))]]
    return 1 in wrong[:], f"{wrong[:].count(1)} of 5 processes found wrong bytes, and {wrong[:].count(0)} ended on an error"


def at_one_size(_, a, b, c):
    return storm(a, b, c, CALLS)


def with_resizes(_, a, b, c):
    return storm(a, b, c, [*CALLS, "resize"])


main([at_one_size, with_resizes])
