"""A machine dies amid three saves. Another renames one to a free name, and links one. Each must be refused (P7).
It must be able to move the third's directory, and must then be refused a new name for that file too."""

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
    os.rename(second / "wip", second / "final")
    ways = [(os.rename, "a.tmp", "a"), (os.link, "b.tmp", "b"), (os.rename, "final/c", "final/d")]
    say("the new names give", [attempt(call, second / old, second / new) for call, old, new in ways])
    say("a third machine reads", found := [attempt((third / it).read_bytes) for it in ("a", "b", "final/d")])
    return b"head" in found


judge(case, 4)
