#!/usr/bin/env python3
"""A daemon goes on storing to a mapping while the cluster is full. A holder of another file's lock is then sent its descriptor.

It maps the file and stores a byte, or has a child do so. Exits 1 if its unlock succeeds although that byte is not saved.
The process that opened the file has ended, unless the word `opener_lives` is given.
"""
from kernel_cases import *
import socket

HOLDERS = ("keeps the mapping", "unmaps", "has a child that exits", "has a child that stays")
OPENER_LIVES = "opener_lives" in sys.argv and not sys.argv.remove("opener_lives")


def error_of(call, *arguments):
    try:
        return call(*arguments) or 0
    except OSError as error:
        return error.errno


def holders(cluster, a, b, c):
    def holder(turn, kind):
        def store():
            own = Map(descriptor := socket.recv_fds(theirs, 1, 1)[1][0], PAGE)
            own.store(turn, b"1")
            if kind == "unmaps":
                own.unmap()
            if "child" not in kind:
                error_of(os.close, descriptor)
            os.write(tell, b".")
            if kind == "has a child that stays":
                time.sleep(100)
        lock, (hear, tell) = os.open(a + "lock", os.O_RDWR), os.pipe()
        fcntl.lockf(lock, fcntl.LOCK_EX), theirs.send(b".")
        child = in_child(store) if "child" in kind else store()
        os.read(hear, 1)
        if kind == "has a child that exits":
            os.waitpid(child, 0)
        time.sleep(0.2)
        shared[turn] = error_of(fcntl.lockf, lock, fcntl.LOCK_UN)
        if kind == "has a child that stays":
            os.kill(child, signal.SIGKILL)
    def daemon(descriptor, mapping):
        while not shared[0]:
            mapping.store(100, os.urandom(8))
            if select.select([ours], [], [], 0.002)[0]:
                ours.recv(1), socket.send_fds(ours, [b"."], [descriptor])
    def fill_and_start_daemon():
        descriptor = os.open(a, os.O_RDWR)
        mapping = Map(descriptor, PAGE)
        mapping.load(0, 1)
        try:
            while True:
                os.pwrite(descriptor, os.urandom(4 * MIB), os.fstat(descriptor).st_size), os.fsync(descriptor)
        except OSError as error:
            say("full:", error)
        mapping.store(100, b"x"), error_of(mapping.sync), ours.send(b".")
        daemon(descriptor, mapping) if OPENER_LIVES else in_child(lambda: daemon(descriptor, mapping))
    save(b, b"0" * PAGE), save(b + "lock", b"x")
    shared, (ours, theirs), outcomes = memoryview(mmap.mmap(-1, PAGE)).cast("q"), socket.socketpair(), []
    opener = in_child(fill_and_start_daemon)
    theirs.recv(1), OPENER_LIVES or os.waitpid(opener, 0)
    for turn, kind in enumerate(HOLDERS, 1):
        shared[turn] = -1
        os.waitpid(in_child(lambda: holder(turn, kind)), 0)
        outcomes.append((shared[turn], contents(c, turn, 1)))
    shared[0] = 1
    return any(error <= 0 and byte != b"1" for error, byte in outcomes), f"each unlock's error, and its holder's byte: {outcomes}"


roomy = common.Cluster
common.Cluster = lambda *arguments: roomy(*arguments[:3], "--capacity", "128MiB")
main([holders])
