"""A cluster has left level 7, whose handshake protects no levels and whose datagrams the key alone opens. Each node
must have told its network so: it then answers an opening of that level with its own, and not with that one."""

import socket

from common import judge, say


def levels_of(cluster, index):
    with socket.create_connection((f"{cluster.net}.{index + 1}", 7400), timeout=60) as node:
        node.sendall(b"larkfs\x07\x01" + bytes(48))
        newest, before = node.recv(8, socket.MSG_WAITALL)[6:]
    return range(newest - before, newest + 1)


def case(cluster):
    say("the nodes speak", spoken := [levels_of(cluster, index) for index in range(cluster.count)])
    return any(7 in levels for levels in spoken)


judge(case, 3, "--capacity", "256MiB")
