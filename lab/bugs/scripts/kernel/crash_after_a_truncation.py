"""A node dies just as a truncation returns. Another machine then lengthens the file within its last page.

Exits 1 if a load from that page, which has waited for the new node, gives `SIGBUS`.
"""

import mmap
import os
import signal
from pathlib import Path

from kernel_cases import Map, in_child, main, save

ROUNDS = 2


def load_through_a_crash(cluster, here, there):
    def job():
        reader, writer = os.open(here, os.O_RDONLY), os.open(here, os.O_RDWR)
        mapping = Map(reader, 1, prot=mmap.PROT_READ)
        os.ftruncate(writer, 100), os.kill(node.pid, signal.SIGKILL)
        os.read(orders, 1), mapping.load(0, 1)

    def is_loading():
        return Path(f"/proc/{loader}/stat").read_text().rpartition(") ")[2][0] == "D"

    save(there, b"1" * 300)
    node, (orders, order) = cluster.processes[0], os.pipe()
    loader = in_child(job)
    node.wait()
    save(there, b"2" * 100, 100), os.write(order, b".")
    assert cluster.wait(is_loading, 30), "the load has not begun"
    cluster.start(0)
    return os.waitstatus_to_exitcode(os.waitpid(loader, 0)[1])


def loads(cluster, a, b, c):
    ends = [load_through_a_crash(cluster, f"{a}.{it}", f"{b}.{it}") for it in range(ROUNDS)]
    return any(ends), f"the loads ended with {ends}"


main([loads])
