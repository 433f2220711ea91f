"""Users take the ports of one, two and then all three machines while the whole cluster is down.

The cluster must start while any node has its port, and otherwise as soon as the ports are free. Exits 1 if it does not.
"""
import socket
from common import *

EVERYONE = range(3)


def main(cluster):
    sums = fill(cluster.mounts, 1, 1 << 20)
    for taken in 1, 2, 3:
        cluster.stop(*EVERYONE)
        squatters = [socket.create_server((f"{cluster.net}.{index + 1}", 7400)) for index in range(taken)]
        each(cluster.start, EVERYONE)
        if taken == 3:
            logs = [cluster.home / f"{index}.log" for index in EVERYONE]
            cluster.wait(lambda: all(log.read_text().count("until its next start") >= 3 - at for at, log in enumerate(logs)))
            each(socket.socket.close, squatters)
        has_started = cluster.wait(lambda: all(map(cluster.is_mounted, EVERYONE)) and cluster.is_ok())
        files = has_started and read_back(cluster.mounts[::-1], sums, 60)
        say(f"with {taken} ports taken:", files, brief(cluster.status()))
        if files != {"right": len(sums)}:
            return True
        each(socket.socket.close, squatters)
    return False


judge(main, 3, "--capacity", "128MiB")
