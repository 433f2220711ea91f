"""A reader can lack a core, with the padded last page in hand, for longer than its node takes to start again.

So the new node must make it run before the file grows.
Exits 1 if it is lent no priority, although it had opened and read the file.
"""
import mmap
import os
from pathlib import Path

from common import judge, say
from starving import is_real_time

HAS_READ, IS_OVER = range(2)


def watch_for_loan(path: Path, flags: mmap.mmap) -> bool:
    flags[HAS_READ] = len(os.read(os.open(path, os.O_RDONLY), 100))
    was_lent = False
    while not flags[IS_OVER]:
        was_lent |= is_real_time(os.getpid())
    return was_lent


def case(cluster):
    here, there = (Path(mount, "log") for mount in cluster.mounts[1:3])
    there.write_bytes(b"x")
    flags = mmap.mmap(-1, 2)
    if not (reader := os.fork()):
        os._exit(not watch_for_loan(here, flags))
    cluster.wait(lambda: flags[HAS_READ], 30)
    cluster.processes[1].kill()
    cluster.processes[1].wait()
    cluster.start(1)
    with open(there, "ab") as log:
        log.write(b"x" * 10)
    assert here.read_bytes() == b"x" * 11
    flags[IS_OVER] = 1
    was_forgotten = os.waitpid(reader, 0)[1] != 0
    say("the reader was forgotten" if was_forgotten else "the reader was made to run")
    return was_forgotten


judge(case, 5, "--capacity", "256MiB")
