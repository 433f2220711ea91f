"""Node 0 is paused, and another machine takes a lock that one of its programs had. Each case is a form of an open bug.

With `writer_that_never_locked`, a stranger has the locked file open for writing, and must be able to write through that.
With `idle_writer`, the holder stores to a mapping, which is dropped. A stranger that only has that file open must be able to unlock.
With `new_acl`, the holder must not be shown an ACL that the next holder has set.
"""
from programs import *

import errno



def outcome(call):
    """Any error but `EIO` is none of these bugs."""
    try:
        return call()
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return "EIO"


def locked(path, how):
    how(descriptor := os.open(path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    return descriptor


def take_over(cluster, path, how, meanwhile=list):
    cluster.signal(0, signal.SIGSTOP)
    descriptor = locked(path, how)
    meanwhile(), os.close(descriptor), cluster.signal(0, signal.SIGCONT)
    if not cluster.wait(lambda: cluster.meters(0).get("client_locks_lost_total"), 30):
        raise TimeoutError("the node did not learn of the loss")


def ask(program):
    program.go()
    if not (answer := program.answer()):
        raise LookupError("a program gave no answer")
    return answer


def writer_that_never_locked(cluster, a, b, c):
    def write(descriptor):
        return outcome(lambda: (os.write(descriptor, b"new"), os.fsync(descriptor), "done")[-1])
    save(a, b"old")
    stranger = Program(lambda: os.open(a, os.O_WRONLY), write)
    Program(lambda: locked(a, fcntl.flock), list)
    take_over(cluster, b, fcntl.flock)
    return (answer := ask(stranger)) == "'EIO'", f"the stranger's write gave {answer}"


def idle_writer(cluster, a, b, c):
    def prepare():
        os.open(f"{a}.data", os.O_RDWR)
        return locked(f"{a}.own", fcntl.lockf)

    def store(pages):
        pages.store(0, b"new")
        with contextlib.suppress(OSError):
            pages.sync()

    def prepare_to_store():
        locked(a, fcntl.lockf), (pages := Map(os.open(f"{a}.data", os.O_RDWR), PAGE)).load(0, 3)
        return pages
    save(f"{a}.data", b"old")
    stranger = Program(prepare, lambda own: outcome(lambda: fcntl.lockf(own, fcntl.LOCK_UN) or "done"))
    holder = Program(prepare_to_store, store)
    take_over(cluster, b, fcntl.lockf), ask(holder)
    assert contents(f"{b}.data") == b"old", "the store was not dropped"
    return (answer := ask(stranger)) == "'EIO'", f"the stranger's unlock gave {answer}"


main([writer_that_never_locked, idle_writer])
