"""A machine with an empty disk has `LARKFS_NEW=true`, and `join` in its file. No member knows its address.

Exits 1 if it founds a second cluster.
"""

import os
import subprocess

from common import Cluster, say, status
from mounts import judge


def case(cluster: Cluster) -> bool:
    (mount := cluster.home / "mnt/3").mkdir()
    config = cluster.home / "larkfs.conf"
    options = f"data = {cluster.disk(3)}\nmount = {mount}\nkey-file = {cluster.home}/key\ncapacity = 256MiB\n"
    config.write_text(f"{options}listen = {cluster.net}.4:7400\njoin = {cluster.net}.1:7400\n")
    cluster.mounts.append(str(mount))
    cluster.processes[3] = subprocess.Popen(
        ["larkfs", "node", "--config", config], env=os.environ | {"LARKFS_NEW": "true"}, start_new_session=True
    )
    assert cluster.wait(lambda: "cluster" in status("larkfs", mount)), "the node has not started"
    say("the machines are in", clusters := {cluster.status(it)["cluster"] for it in (0, 3)})
    return len(clusters) > 1


judge(case, 3)
