"""Four threads write records until their node's clean stop makes a write fail. That is tried up to four times.

Exits 1 if a file is then longer than what its writer was told had been written.
"""
from kernel_cases import *

# Linux splits the first length now and then, at the end of a page, and the second always.
SHORT, SPLIT = 100, 4097


def write_until_it_fails(path, flags, length):
    file, written, end = os.open(path, os.O_WRONLY | os.O_CREAT | flags), 0, time.monotonic() + 30
    try:
        while time.monotonic() < end:
            written += os.write(file, b"x" * length)
            time.sleep(0.0005)
    except OSError:
        pass
    return written


def amid_writes(cluster, a, b, c, length=SHORT):
    for turn in range(4):
        writers = [in_background(lambda it=it: write_until_it_fails(f"{a}{length}-{turn}-{it}", os.O_DSYNC * (it % 2), length)) for it in range(4)]
        time.sleep(0.7), cluster.stop(0)
        [it.join() for it in writers]
        cluster.start(0)
        assert cluster.wait(lambda: cluster.is_mounted(0), 30)
        surplus = [os.stat(f"{b}{length}-{turn}-{it}").st_size - writer.result[0] for it, writer in enumerate(writers)]
        if max(surplus) > 0:
            return True, f"the files have these many bytes that no write had confirmed: {surplus}"
    return False, "no failed write has landed"


def amid_split_writes(cluster, a, b, c):
    return amid_writes(cluster, a, b, c, SPLIT)


main([amid_writes, amid_split_writes])
