"""A store whose disk is slow to read must not make other machines wait over 5 s for the names that it manages."""

import os
import random
import threading
import time

from bad_disk import NODE, WithBadDisk, evict
from common import run
from mounts import judge

READ_MILLISECONDS, READERS, FILES = 100, 64, 4000


def case(cluster):
    source, names = cluster.home / "source", [f"d{it % 40}/f{it}" for it in range(FILES)]
    for name in names:
        (source / name).parent.mkdir(parents=True, exist_ok=True)
        (source / name).write_bytes(os.urandom(3500))
    assert run("larkfs", "import", source, f"{cluster.mounts[0]}/show")[0] == 0, "the import failed"
    # After a restart, the node has no metadata in memory.
    cluster.stop(NODE), cluster.start(NODE)
    assert cluster.wait(lambda: cluster.is_mounted(NODE) and cluster.is_ok()), "the node did not return"
    evict(cluster.data / "raft.db")
    cluster.read_milliseconds[0] = READ_MILLISECONDS
    began, is_over = {}, threading.Event()

    def look(reader):
        while not is_over.wait(0.01):
            began[reader] = time.monotonic()
            os.stat(f"{cluster.mounts[1]}/show/{random.choice(names)}")

    readers = [threading.Thread(target=look, args=[it]) for it in range(READERS)]
    [it.start() for it in readers]
    has_waited = cluster.wait(lambda: any(time.monotonic() - it > 5.5 for it in list(began.values())), 20)
    cluster.read_milliseconds[0] = 0
    is_over.set(), [it.join() for it in readers]
    print("a stat has waited over 5 s:", has_waited)
    return has_waited


judge(case, 3, "--capacity", "200MiB", kind=WithBadDisk)
