"""Every copy rots of a file that only a pinned snapshot has. `fsck` must not call that safe.
Once the loss has been accepted, it must pass again, as the recovery guide expects. In the control nothing rots.
`accept-loss` must say that earlier versions are harmed. With `reduced`, a store is down instead, and `fsck` must warn.
"""

import os
import re
import sys
from pathlib import Path

from fleet import IS_CONTROL, judge

MARK = b"MARKMARK"


def rot(path):
    with open(path, "r+b") as file:
        for found in re.finditer(MARK, file.read()):
            os.pwrite(file.fileno(), b"X", found.start())


def case(c):
    c.boot(range(3))
    scene = Path(c.mounts[2], "scene")
    scene.write_bytes(b"".join(MARK + os.urandom(1016) for _ in range(40)))  # So small that each fragment is a copy.
    assert c.ask("snapshot", "take", "keep")[0] == 0
    scene.unlink()
    if IS_CONTROL:
        return c.ask("fsck")[0] != 0

    if "reduced" in sys.argv:
        c.stop(1)
        assert c.wait(lambda: c.status()["nodes_up"] == 2)
        status, said = c.ask("fsck")
        return status != 1 or "all safe" in said

    def is_lost():
        for index in range(3):
            rot(c.disk(index) / "data/fragments")
        return c.status()["health"] == "lost"

    assert c.wait(is_lost, 90)
    if c.ask("fsck")[0] != 2:
        return True
    said = c.ask("accept-loss", "--yes", limit=200)[1]
    return "earlier versions cannot be restored" not in said or c.ask("fsck")[0] != 0


judge(case, 3, "--capacity", "32MiB", "--scrub-period", "4")
