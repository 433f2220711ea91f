"""The council is founded anew from one backup, and a disk with a later save then turns up.

Exits 1 if that node joins by itself, or does not join once `accept-loss --yes` has been run on its machine."""

import shutil
import time
from pathlib import Path

from common import each, not_set_up, run, say
from fleet import judge

ALL = range(3)


def case(cluster):
    def data(index):
        return cluster.disk(index) / "data"

    def accept_loss(index, *words):
        say(*(outcome := run("larkfs", "accept-loss", *words, data(index), limit=150)))
        return outcome

    def is_all_mounted():
        return all(map(cluster.is_mounted, ALL))

    cluster.boot(ALL)
    Path(cluster.mounts[0], "monday").write_text("monday")
    cluster.stop(*ALL)
    run("cp", "-a", data(0), cluster.disk(0) / "monday")
    each(cluster.start, ALL)
    if not cluster.wait(lambda: is_all_mounted() and cluster.is_ok()):
        return not_set_up()
    Path(cluster.mounts[2], "tuesday").write_text("tuesday")
    time.sleep(1)
    cluster.stop(*ALL)
    each(lambda it: shutil.rmtree(data(it)), (0, 1))
    (cluster.disk(0) / "monday").rename(data(0))
    each(cluster.start, (0, 1))
    if not cluster.wait(lambda: accept_loss(0, "--yes", "--gone", "node-2")[0] in (0, 2), 120):
        return not_set_up()

    cluster.start(2)
    if not cluster.wait(lambda: "has later changes" in run("larkfs", "status", data(2))[1], 30):
        return True
    status, text = accept_loss(2)
    if status != 2 or "nothing was changed" not in text or list(data(2).glob("aside.*")):
        return True
    accept_loss(2, "--yes")
    return not cluster.wait(is_all_mounted, 30) or run("ls", cluster.mounts[2], limit=30) != (0, "monday")


judge(case, 3, "--capacity", "128MiB")
