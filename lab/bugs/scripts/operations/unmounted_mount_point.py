"""Root unmounts the file system under a running node. Once the node has ended, a job lists the directory and saves.

Exits 1 unless both fail, and the next start mounts over what the node has left.
"""

import subprocess
from pathlib import Path

from common import Cluster, run
from history_tools import give_up, verdict
from mounts import judge


def case(cluster: Cluster) -> bool:
    place, node = cluster.mounts[2], cluster.processes[2]
    Path(place, "scene").write_text("saved")
    if run("umount", "--lazy", place)[0] != 0:
        give_up("it cannot be unmounted")
    node.wait()
    if run("ls", place)[0] == 0 or run("touch", f"{place}/stray")[0] == 0:
        return verdict(True, "the mount point is bare", "")

    cluster.processes[2] = subprocess.Popen(node.args, start_new_session=True)
    is_back = cluster.wait(lambda: run("cat", f"{place}/scene")[0] == 0)
    return verdict(not is_back, "it has not mounted again", "every call has failed")


judge(case, 3, "--capacity", "100MiB")
