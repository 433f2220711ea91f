"""A mapping has room for its file to grow. Another machine saves more bytes while the mapper's node is paused.
Exits 1 if a load from those gives `SIGBUS`, where it should wait.
"""
import mmap
import os
import signal

from kernel_cases import PAGE, Map, in_child, main, save


def load(cluster, a, b, c):
    save(b, b"o" * PAGE)
    mapping = Map(os.open(a, os.O_RDONLY), 2 * PAGE, mmap.PROT_READ)
    assert mapping.load(0, 1) == b"o"
    cluster.signal(0, signal.SIGSTOP)
    save(b, b"N" * PAGE, PAGE)
    child = in_child(lambda: os._exit(mapping.load(PAGE, 1) != b"N"))
    # A load that waits for the node shows no bug.
    cluster.wait(lambda: os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT), 5)
    cluster.signal(0, signal.SIGCONT)
    status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    return status != 0, f"the program that loads has ended with {status}"


main([load])
