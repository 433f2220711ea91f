"""A machine dies with half of each frame unsaved. Another moves them with `shutil.move`, which falls back on a copy.

Exits 1 if a part gets the new name, if the version that had that name is harmed, or if an original is removed.
A directory with such a frame is moved, and its frame must be refused all the same.
"""

import contextlib
import os
import shutil
import signal
from pathlib import Path

from common import judge, say

DRAFTS = ["free", "taken", "shot/frame"]
WHOLE = b"first half, second half"


def case(cluster):
    there = Path(cluster.mounts[0])
    (there / "shot").mkdir()
    (there / "taken.done").write_bytes(b"yesterday")
    drafts = [os.open(f"{cluster.mounts[4]}/{name}", os.O_WRONLY | os.O_CREAT) for name in DRAFTS]
    for draft in drafts:
        os.write(draft, WHOLE[:10])
        os.fsync(draft)
    for draft in drafts:
        os.write(draft, WHOLE[10:])
    os.killpg(cluster.processes[4].pid, signal.SIGKILL)
    shutil.move(there / "shot", there / "final")
    for name in ["free", "taken", "final/frame"]:
        with contextlib.suppress(OSError):
            shutil.move(there / name, there / f"{name}.done")
    found = {str(path.relative_to(there)): path.read_bytes() for path in there.rglob("*") if path.is_file()}
    say(found)
    # On a starved host the node may have saved them by itself.
    published = {name: data for name, data in found.items() if ".done" in name and data != WHOLE}
    return published not in ({}, {"taken.done": b"yesterday"}) or len(found) < len(DRAFTS)


judge(case, 5, "--capacity", "256MiB")
