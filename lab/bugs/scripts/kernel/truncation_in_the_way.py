"""A node fails amid a truncation of a file with unsaved stores. Linux drops no dirty page meanwhile.

Another machine then saves to the last of those pages. Exits 1 if a mapping on the first machine shows the old byte.
"""
import ctypes
import mmap
import os
import signal
import time

from kernel_cases import PAGE, Map, in_background, in_child, libc, main, save


def look_after_a_save(cluster, a, b, c, pages, how):
    def program():
        mapping = Map(descriptor := os.open(a, os.O_RDWR), size)
        for offset in range(0, size, PAGE):
            mapping.store(offset, b"s")
        reach(1)
        # Python's own would be made again after `EINTR`.
        truncation = in_background(lambda: libc.ftruncate(descriptor, ctypes.c_long(size + 1)))
        reach(3)
        seen[0] = mapping.load(size - 1, 1)[0]
        truncation.join()
        seen[1] = os.sendfile(os.memfd_create("copy"), descriptor, size - 1, 9)

    def reach(step):
        stage[0] = step
        while stage[0] == step:
            time.sleep(0.001)

    def until(step):
        while stage[0] != step:
            time.sleep(0.001)

    size, stage, seen = pages * PAGE, mmap.mmap(-1, 1), mmap.mmap(-1, 2)
    save(b, b"o" * size)
    child = in_child(program)
    until(1)
    # The truncation must wait for this reader's node, which is paused for less than a lease.
    Map(os.open(c, os.O_RDONLY), size, mmap.PROT_READ).load(0, 1)
    os.kill(cluster.processes[2].pid, signal.SIGSTOP)
    os.waitpid(cluster.processes[2].pid, os.WUNTRACED)
    stage[0] = 2
    until(3)
    time.sleep(0.3)
    cluster.signal(0, how)
    os.kill(cluster.processes[2].pid, signal.SIGCONT)
    save(b, b"N", size - 1)
    stage[0] = 4
    time.sleep(1)
    early = seen[:1]
    if how == signal.SIGKILL:
        cluster.processes[0].wait(), cluster.start(0)
    else:
        cluster.signal(0, signal.SIGCONT)
    os.waitpid(child, 0)
    if how == signal.SIGSTOP and early != b"o":
        assert seen[:] == bytes([ord("N"), os.stat(b).st_size - size + 1]), f"afterwards the program saw {seen[:]}"
    return early == b"o", f"after the other node's fsync, a load gave {early}; afterwards the program saw {seen[:]}"


def killed(cluster, a, b, c):
    return look_after_a_save(cluster, a, b, c, 2000, signal.SIGKILL)


def frozen_with_few_stores(cluster, a, b, c):
    return look_after_a_save(cluster, a, b, c, 8, signal.SIGSTOP)


def frozen(cluster, a, b, c):
    return look_after_a_save(cluster, a, b, c, 2000, signal.SIGSTOP)


main([killed, frozen_with_few_stores, frozen])
