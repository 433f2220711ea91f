"""A node's mount is unmounted by hand. The node still holds data for the others, so it must go on or be started again.

The service restarts a node only after a failure. Exits 1 if the node ends with status 0.
"""
from common import *


def main(cluster):
    if run("umount", cluster.mounts[2])[0] != 0:
        return not_set_up()
    node = cluster.processes[2]
    cluster.wait(lambda: node.poll() is not None, 60)
    say("after umount, the node", "goes on" if node.poll() is None else f"has ended with status {node.poll()}")
    return node.poll() == 0


judge(main, 3, "--capacity", "256MiB")
