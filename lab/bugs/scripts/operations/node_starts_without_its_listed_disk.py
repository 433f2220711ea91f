"""A node's listed disk is not mounted, and its mount point has gone with it, as under ZFS or udisks. The node must not start.
With `control`, the bare mount point stays."""  # noqa: E501

import sys

from common import judge, not_set_up, run, say


def case(cluster):
    disk, file = cluster.disk(2) / "pool", cluster.home / "larkfs.conf"

    def start():
        return cluster.start(2, data="pool/data", options=["--config", str(file)])

    cluster.stop(2)
    file.touch(), disk.mkdir()
    if run("mount", "--bind", cluster.disk(2), disk)[0] != 0:
        return not_set_up()
    start()
    if not cluster.wait(lambda: cluster.is_mounted(2), 10):
        return not_set_up()
    cluster.stop(2)
    run("umount", "-l", disk)
    if "control" not in sys.argv:
        disk.rmdir()
    start()
    cluster.wait(lambda: cluster.is_mounted(2) or cluster.processes[2].poll() is not None, 10)
    say((cluster.home / "larkfs.conf.disk").read_text(), (cluster.home / "2.log").read_text().splitlines()[-1])
    return cluster.is_mounted(2)


judge(case, 3, "--capacity", "64MiB")
