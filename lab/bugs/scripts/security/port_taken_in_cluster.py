"""An ordinary user takes a stopped member's UDP port and its port for --http. It must serve all the same.

Needs root. Exits 1 if the cluster does not become whole, or if the node does not go back to its port at its next start.
"""
import socket
from common import *

USER = 60002


def main(cluster):
    sums = fill(cluster.mounts, 2, 1 << 20)
    cluster.stop(2)
    os.seteuid(USER)
    datagrams, http = socket.socket(type=socket.SOCK_DGRAM), socket.create_server((f"{cluster.net}.3", 7480))
    datagrams.bind((f"{cluster.net}.3", 7400))
    os.seteuid(0)
    for step in "with its ports taken", "with its ports free":
        cluster.start(2)
        cluster.wait(lambda: cluster.is_mounted(2) or cluster.processes[2].poll() is not None)
        if not cluster.is_mounted(2) or not cluster.wait(cluster.is_ok) or set(read_back(cluster.mounts[2:], sums, 60)) != {"right"}:
            say("the node does not serve", step)
            return 1
        datagrams.close(), http.close()
        if step.endswith("taken"):
            cluster.stop(2)
    socket.create_connection((f"{cluster.net}.3", 7400)).close()
    return 0


judge(main, 3, "--capacity", "64MiB")
