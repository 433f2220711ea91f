"""A default machine dies amid three saves. A trial machine renames one to a free name, links one, and moves the third's
directory. Each must be refused (P7d)."""

import os
import signal
from pathlib import Path

from common import say
from mounts import Program, attempt, judge


def case(cluster):
    first, second, third = map(Path, cluster.mounts[:3])
    (first / "wip").mkdir()
    writer = Program()
    writer(f"files = [os.open('{first}/' + it, os.O_WRONLY | os.O_CREAT) for it in ('a.tmp', 'b.tmp', 'wip/c')]")
    writer("[(os.write(it, b'head'), os.fsync(it)) for it in files]")
    assert writer("[os.write(it, b'tail') for it in files]") == [4] * 3
    os.killpg(cluster.processes[0].pid, signal.SIGKILL)
    ways = [(os.rename, "a.tmp", "a"), (os.link, "b.tmp", "b"), (os.rename, "wip", "final")]
    say("rename, link and move give", [attempt(call, second / old, second / new) for call, old, new in ways])
    say("a default machine reads", found := [attempt((third / it).read_bytes) for it in ("a", "b", "final/c")])
    return b"head" in found


judge(case, 4)
