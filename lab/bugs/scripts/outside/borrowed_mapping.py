"""A stranger has sent a file's descriptor to the child of a lock's holder. The lock is lost, and its next holder
saves that file. The stranger reads the save, and the child then stores over it.

Each case ends the child's mapping in another way, and exits 1 if the save is undone.
With `bystander` the child takes no descriptor, and the stranger's own store must be saved.
"""

import contextlib
import fcntl
import os
import signal
import socket

from programs import Map, Program, contents, in_child, main, save


def locks_lost(cluster):
    return cluster.meters(0).get("client_locks_lost_total", 0)


def beside_a_lost_lock(cluster, here, there, child, stranger=repr):
    """Returns what the file then holds. `child` can take the descriptor, and wait for the loss."""

    def wait_for_loss():
        os.write(report, b"."), os.read(orders, 1)

    def lock():
        fcntl.flock(os.open(here, os.O_RDONLY), fcntl.LOCK_EX)
        return in_child(lambda: child(lambda: socket.recv_fds(receiving, 1, 1)[1][0], wait_for_loss))

    def share():
        descriptor = os.open(f"{here}.data", os.O_RDWR)
        socket.send_fds(sending, [b"."], [descriptor])
        return descriptor

    def read_and(descriptor):
        assert os.pread(descriptor, 3, 0) == b"new"
        with contextlib.suppress(OSError):
            stranger(descriptor)
        os.write(order, b"."), signal.pause()

    save(here, b"o"), save(f"{here}.data", b"old")
    (sending, receiving), (orders, order), (reports, report) = socket.socketpair(), os.pipe(), os.pipe()
    holder, other = Program(lock, lambda pid: os.waitpid(pid, 0)), Program(share, read_and)
    os.read(reports, 1)
    lost_before = locks_lost(cluster)
    cluster.signal(0, signal.SIGSTOP)
    with open(there) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        save(f"{there}.data", b"new")
    cluster.signal(0, signal.SIGCONT)
    assert cluster.wait(lambda: locks_lost(cluster) > lost_before, 30), "the node has not learnt of the loss"
    other.go(), holder.go()
    assert holder.answer(60), "the child has not ended"
    os.kill(other.pid, signal.SIGKILL), os.waitpid(other.pid, 0)
    return contents(f"{there}.data")


def stores_and(cluster, here, there, end):
    def child(take, wait_for_loss):
        mapping = Map(descriptor := take(), 3)
        os.close(descriptor), wait_for_loss(), mapping.store(0, b"BAD"), end(mapping)

    found = beside_a_lost_lock(cluster, here, there, child)
    return found != b"new", f"the file holds {found}"


def syncs(cluster, a, b, c):
    return stores_and(cluster, a, b, Map.sync)


def unmaps(cluster, a, b, c):
    return stores_and(cluster, a, b, Map.unmap)


def exits(cluster, a, b, c):
    return stores_and(cluster, a, b, repr)


def orphan_unmaps(cluster, a, b, c):
    def orphan(take, wait_for_loss):
        mapping = Map(descriptor := take(), 3)
        os.close(descriptor), wait_for_loss(), mapping.store(0, b"BAD"), mapping.unmap()

    def child(take, wait_for_loss):
        ended, ending = os.pipe()
        os.waitpid(in_child(lambda: in_child(lambda: orphan(take, wait_for_loss))), 0)
        os.close(ending), os.read(ended, 1)

    found = beside_a_lost_lock(cluster, a, b, child)
    return found != b"new", f"the file holds {found}"


def takes_it_afterwards(cluster, a, b, c):
    def child(take, wait_for_loss):
        wait_for_loss()
        mapping = Map(descriptor := take(), 3)
        mapping.store(0, b"BAD"), mapping.unmap(), os.close(descriptor)

    found = beside_a_lost_lock(cluster, a, b, child)
    return found != b"new", f"the file holds {found}"


def bystander(cluster, a, b, c):
    def store(descriptor):
        mapping = Map(descriptor, 3)
        mapping.store(0, b"own"), mapping.sync()

    found = beside_a_lost_lock(cluster, a, b, lambda _, wait_for_loss: wait_for_loss(), store)
    return found != b"own", f"the file holds {found}"


main([syncs, unmaps, exits, orphan_unmaps, takes_it_afterwards, bystander])
