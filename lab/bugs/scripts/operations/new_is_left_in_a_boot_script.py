"""The first machine boots with an empty disk, and still has --new. Exits 1 if it founds a second cluster."""

import os
import shutil
import signal
from pathlib import Path

from common import run
from fleet import judge


def case(cluster):
    cluster.boot(range(4))
    Path(cluster.mounts[1], "scene").write_text("saved")
    os.killpg(cluster.processes[0].pid, signal.SIGKILL)
    cluster.processes[0].wait()
    shutil.rmtree(cluster.disk(0) / "data")
    cluster.start(0, is_first=True)
    return not cluster.wait(lambda: run("cat", f"{cluster.mounts[0]}/scene", limit=10) == (0, "saved"), 30)


judge(case, 4, "--capacity", "128MiB")
