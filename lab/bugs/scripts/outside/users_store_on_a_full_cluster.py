#!/usr/bin/env python3
"""On a full cluster, a user's programs take a lock again and again, and store to a mapping of another file.

Exits 1 if an unlock succeeds although its byte is not saved and nobody has had `SIGBUS`,
or if another user's unlock fails meanwhile.
"""
import fcntl
import os
import signal

from kernel_cases import MIB, PAGE, Map, common, contents, in_child, main, save, say

WAYS = ("keeps the mapping", "unmaps", "has no descriptor", "has a child")
HOLDER, STRANGER, ROUNDS = 1001, 1002, 3


def status_of(work):
    def run():
        try:
            work()
        except OSError as error:
            os._exit(error.errno)
    return os.waitstatus_to_exitcode(os.waitpid(in_child(run), 0)[1])


def as_user(uid, work):
    os.seteuid(uid)
    try:
        return work()
    finally:
        os.seteuid(0)


def users(cluster, a, b, c):
    def take_lock(name):
        fcntl.lockf(lock := os.open(a + name, os.O_RDWR), fcntl.LOCK_EX)
        return lock

    def hold(way, descriptor, mapping, turn):
        os.setuid(HOLDER)
        if way == "has no descriptor":
            os.closerange(descriptor, descriptor + 1)
        lock = take_lock("lock")
        if way != "has a child":
            mapping.store(turn, b"1")
        elif status_of(lambda: mapping.store(turn, b"1")) == -signal.SIGBUS:
            os.kill(os.getpid(), signal.SIGBUS)
        if way == "unmaps":
            mapping.unmap()
        fcntl.lockf(lock, fcntl.LOCK_UN)

    def rounds(way):
        mapping = Map(descriptor := as_user(HOLDER, lambda: os.open(a + way, os.O_RDWR)), PAGE)
        return [
            (status_of(lambda turn=turn: hold(way, descriptor, mapping, turn)), contents(c + way, turn, 1))
            for turn in range(ROUNDS)
        ]

    os.chmod(cluster.home.parent, 0o755)
    for name in "lock", "other lock", *WAYS:
        save(b + name, b"0" * 16 * PAGE), os.chmod(b + name, 0o666)
    filler = os.open(b, os.O_WRONLY | os.O_CREAT)
    say("full:", status_of(lambda: [(os.write(filler, os.urandom(4 * MIB)), os.fsync(filler)) for _ in range(200)]))
    strangers = as_user(STRANGER, lambda: take_lock("other lock"))
    outcomes = {way: rounds(way) for way in WAYS}
    try:
        fcntl.lockf(strangers, fcntl.LOCK_UN)
    except OSError as error:
        return True, f"another user's unlock has failed: {error}"
    return any((0, b"0") in it for it in outcomes.values()), f"each holder's status, and its byte: {outcomes}"


roomy = common.Cluster
common.Cluster = lambda *arguments: roomy(*arguments[:3], "--capacity", "128MiB")
main([users])
