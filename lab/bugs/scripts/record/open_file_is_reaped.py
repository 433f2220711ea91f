"""A scene is saved by O_TMPFILE and `linkat`, and opened some seconds later. Another machine then replaces it.

Exits 1 if the open descriptor no longer reads the scene.
"""

import os
import time
from pathlib import Path

from common import judge, say
from mounts import attempt

SCENE = b"scene" * 4000
# A manager lists its orphans once a second, and asks about them a second later.
ROUND_SECONDS = 3


def case(cluster):
    here, there = map(Path, cluster.mounts[1:3])
    unnamed, folder = os.open(here, os.O_WRONLY | os.O_TMPFILE), os.open(here, os.O_RDONLY)
    os.write(unnamed, SCENE), time.sleep(0.2)
    os.link(f"/proc/self/fd/{unnamed}", "draft", dst_dir_fd=folder, follow_symlinks=True)
    os.close(unnamed), os.rename(here / "draft", here / "scene"), os.stat(here / "scene"), time.sleep(ROUND_SECONDS)
    reader = os.open(here / "scene", os.O_RDONLY)
    (there / "next").write_bytes(b"next"), os.rename(there / "next", there / "scene"), time.sleep(ROUND_SECONDS + 1)
    found = attempt(os.pread, reader, 2 * len(SCENE), 0)
    say("the open file gives", "the scene" if found == SCENE else found[:20])
    return found != SCENE


judge(case, 3)
