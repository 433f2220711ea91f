"""Two machines store to different bytes of one page. The second then lengthens the file, and its node is killed. The
first's `msync` succeeds, and its store must still be there once that node is back.

The files are lengthened 5 ms apart, so that one kill meets each phase of the call. `lab/kernel` stops it at each step.
"""
import os
import time
from pathlib import Path

from common import judge, say
from kernel_cases import Map, contents, in_background, in_child
from mounts import attempt

NAMES, SIZE = [f"table{it}" for it in range(60)], 3000


def mapped(mount):
    files = [(fd := os.open(f"{mount}/{it}", os.O_RDWR), Map(fd, SIZE)) for it in NAMES]
    return [(fd, mapping) for fd, mapping in files if mapping.load(0, 1)]


def case(cluster):
    third, first, second = cluster.mounts
    for name in NAMES:
        Path(third, name).write_bytes(b"." * SIZE)
    (hear, tell), (wait, go) = os.pipe(), os.pipe()

    def store_and_lengthen():
        files = mapped(second)
        os.write(tell, b"."), os.read(wait, 1)
        for _, mapping in files:
            mapping.store(20, b"B")
        for fd, _ in files:
            in_background(lambda fd=fd: os.ftruncate(fd, SIZE + 500)), time.sleep(0.005)
        os.write(tell, b"."), os.read(wait, 1)
        for fd, _ in files:
            attempt(os.fsync, fd)

    job = in_child(store_and_lengthen)
    os.read(hear, 1)
    files = mapped(first)
    for _, mapping in files:
        mapping.store(10, b"A")
    os.write(go, b"."), os.read(hear, 1)
    cluster.processes[2].kill()
    for fd, mapping in files:
        mapping.sync(), mapping.unmap(), os.close(fd)
    cluster.processes[2].wait(), cluster.start(2)
    os.write(go, b"."), os.waitpid(job, 0)
    undone = [it for it in NAMES if contents(f"{third}/{it}", 10, 1) != b"A"]
    say(f"{len(undone)} of {len(NAMES)} confirmed stores were undone")
    return bool(undone)


judge(case, 3)
