"""A program gives up locks by `close` just after its node has fallen silent. Another machine tries for them without waiting.

A `close` of the file itself would wait for that node. So the last references to the locked files are in a socket, which is closed.
There are several files, since a call waits for the node's lease to end if that node is also the file's manager.
Exits 1 if a try is refused, 0 if none is, 2 if one is refused even while the node answers.
"""
import fcntl, os, signal, socket, time
from pathlib import Path
from common import each, judge, say

FILES = 8


def is_refused(descriptor):
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    return False


def count_refusals(cluster, name, is_silent):
    holders, rivals = ([os.open(f"{mount}/{name}{it}", os.O_RDONLY | os.O_CREAT) for it in range(FILES)] for mount in cluster.mounts[1:])
    sending, receiving = socket.socketpair()
    socket.send_fds(sending, [b"."], holders)
    for descriptor in holders:
        fcntl.flock(descriptor, fcntl.LOCK_EX), os.close(descriptor)
    if is_silent:
        cluster.processes[1].send_signal(signal.SIGSTOP)
        # `waitid` would wait for ever for the thread that has started the errands, which sleeps until they end.
        while "(stopped)" not in Path(f"/proc/{cluster.processes[1].pid}/status").read_text():
            pass
        time.sleep(0.01)
    receiving.close()
    return sum(each(is_refused, rivals))


def case(cluster):
    answering, silent = count_refusals(cluster, "answering", False), count_refusals(cluster, "silent", True)
    say(f"of {FILES} closed locks, {answering} refused a call while their node answered, and {silent} while it was silent")
    return 2 if answering else silent > 0


judge(case, 3, "--capacity", "256MiB")
