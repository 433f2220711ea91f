"""J5: the first machine still has `new` in its file, and starts with an empty disk while the others are off.

It shows if that founds a second cluster, or does not join the first when the others are back.
With `control` it keeps its disk.
"""

import shutil
import subprocess

from common import Cluster, say
from load import require
from mounts import IS_CONTROL, judge


class Configured(Cluster):
    def start(self, index, is_first=False, **more):
        if index:
            return super().start(index, **more)
        (config := self.home / "larkfs.conf").write_text(
            f"data = {self.disk(0)}/data\nmount = {self.mounts[0]}\nkey-file = {self.home}/key\n"
            f"capacity = 256MiB\nlisten = {self.net}.1:7400\nnew = true\n"
        )
        with open(self.home / "0.log", "a") as log:
            words = [self.binary, "node", "--config", config]
            self.processes[0] = subprocess.Popen(words, stderr=log, start_new_session=True)


def case(cluster):
    first = cluster.status()["cluster"]
    require(cluster.stop(0, 1, 2) == [0] * 3, "the nodes have not stopped cleanly")
    if not IS_CONTROL:
        shutil.rmtree(cluster.disk(0) / "data")
    cluster.start(0)
    if cluster.wait(lambda: cluster.status().get("cluster", first) != first, 4):
        say("the first machine has founded a second cluster")
        return True
    cluster.start(1), cluster.start(2)
    return not cluster.wait(lambda: cluster.is_ok() and cluster.status()["cluster"] == first)


judge(case, 3, kind=Configured)
