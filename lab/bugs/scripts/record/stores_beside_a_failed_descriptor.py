"""An idle program keeps a descriptor that has failed, and one for reading. New jobs then store to a mapping of that
file, and end by `exit`, `munmap` or `msync`. Their stores must be saved."""
import os
import signal
from pathlib import Path

from common import judge, say
from kernel_cases import PAGE, Map, contents, in_child, save
from mounts import Program

WAYS = ["exit", "munmap", "msync"] * 2
SIZE = PAGE * len(WAYS)


def job(path, way, offset):
    mapping = Map(fd := os.open(path, os.O_RDWR), SIZE)
    way == "munmap" and os.close(fd)
    mapping.store(offset, b"JOB!")
    way == "munmap" and mapping.unmap()
    way == "msync" and mapping.sync()


def case(cluster):
    here, there = (f"{it}/table" for it in cluster.mounts[1:])
    Path(there).write_bytes(b"." * SIZE)
    idle = Program()
    idle(f"reader, fd = os.open({here!r}, os.O_RDONLY), os.open({here!r}, os.O_RDWR)")
    # Another machine saves the byte that it has stored to, while its node is away.
    idle(f"mapping = mmap.mmap(fd, {SIZE}); mapping[0] = 1")
    cluster.processes[1].send_signal(signal.SIGSTOP)
    save(there, b"!")
    cluster.processes[1].send_signal(signal.SIGCONT)
    if (answer := idle("os.fsync(fd)", limit=120)) != "EIO":
        say("the idle program's descriptor has not failed:", answer)
        return 2
    lost = []
    for offset, way in zip(range(0, SIZE, PAGE), WAYS, strict=True):
        os.waitpid(in_child(lambda way=way, offset=offset: job(here, way, offset)), 0)
        lost += [way] * (contents(there, offset, 4) != b"JOB!")
    say("the jobs whose stores were lost:", lost)
    return bool(lost)


judge(case, 3)
