"""One machine's packets are each up to a second late, both ways. No call on another machine may wait over 5 s."""

import ctypes
import fcntl
import heapq
import itertools
import mmap
import os
import random
import select
import struct
import threading
import time

from common import Cluster, run
from mounts import judge

TUNSETIFF, CLONE_NEWNET, NODES, SLOW, LIBC = 0x400454CA, 0x40000000, 6, 5, ctypes.CDLL(None)
WIRING = """ip netns add far; ip link set far netns far; ip -n far link set lo up; ip -n far link set far up
    ip -n far address add 10.9.0.6/24 dev far; ip link set near up
    for it in 1 2 3 4 5; do ip address add 10.9.0.$it/24 dev near; done"""
is_slow = mmap.mmap(-1, 1)


def tunnel(name):
    end = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH22x", name, 0x1001))
    return end


def carry(ends):
    packets = []
    while True:
        for end in select.select(ends, [], [], max(0, packets[0][0] - time.monotonic()) if packets else 1)[0]:
            due = time.monotonic() + random.random() * is_slow[0]
            heapq.heappush(packets, (due, sum(ends) - end, os.read(end, 65536)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(*heapq.heappop(packets)[1:])


class Linked(Cluster):
    def up(self):
        self.net, ends = "10.9.0", [tunnel(b"near"), tunnel(b"far")]
        assert run("sh", "-ec", WIRING)[0] == 0, "cannot make the network"
        if os.fork() == 0:
            try:
                carry(ends)
            finally:
                os._exit(0)
        super().up()

    def start(self, index, **more):
        with open("/proc/self/ns/net") as near, open("/run/netns/far") as far:
            LIBC.setns((far if index == SLOW else near).fileno(), CLONE_NEWNET)
            super().start(index, **more)
            LIBC.setns(near.fileno(), CLONE_NEWNET)


def case(cluster):
    for node in range(NODES):
        os.mkdir(f"{cluster.mounts[node]}/{node}")
    is_slow[0], began, is_over = 1, {}, threading.Event()

    def work(node, directory):
        for number in itertools.takewhile(lambda _: not is_over.wait(0.1), itertools.count()):
            began[node, directory] = time.monotonic()
            os.mkdir(f"{cluster.mounts[node]}/{directory}/{node}-{number}")

    workers = [threading.Thread(target=work, args=it) for it in itertools.product(range(SLOW), range(NODES))]
    [it.start() for it in workers]
    has_waited = cluster.wait(lambda: any(time.monotonic() - it > 5.5 for it in list(began.values())), 25)
    is_slow[0] = 0
    is_over.set(), [it.join() for it in workers]
    print("a mkdir has waited over 5 s:", has_waited)
    return has_waited


judge(case, NODES, "--capacity", "64MiB", kind=Linked)
