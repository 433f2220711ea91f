"""A direct read has pinned a page of a mapping, and waits for its bytes while the mapping's node is paused.

Exits 1 if the read and `msync` succeed, and the file lacks the input. Linux drops a pinned page like any other.
"""
import ctypes
import errno
import mmap
import os
import signal
import time
from pathlib import Path

from kernel_cases import PAGE, Map, contents, in_background, libc, main, save

libc.pread.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long]


def read_through_a_pause(cluster, source, paused, buffer):
    """Returns how often the read was interrupted."""
    def read():
        interruptions = 0
        while (count := libc.pread(descriptor, buffer, PAGE, 0)) == -1 and ctypes.get_errno() == errno.EINTR:
            interruptions += 1
        assert count == PAGE
        return interruptions

    save(source, b"i" * PAGE)
    descriptor = os.open(source, os.O_RDWR | os.O_APPEND)
    ctypes.memset(buffer, ord("o"), PAGE)
    for node in paused:
        os.kill(cluster.processes[node].pid, signal.SIGSTOP)
        os.waitpid(cluster.processes[node].pid, os.WUNTRACED)
    reader = in_background(read)
    time.sleep(3)
    assert Path(f"/proc/self/task/{reader.native_id}").exists(), "the read did not wait"
    for node in paused:
        os.kill(cluster.processes[node].pid, signal.SIGCONT)
    reader.join()
    return reader.result[0]


def into_a_mapping(cluster, target, source, paused):
    save(target, b"o" * PAGE)
    mapping = Map(os.open(target, os.O_RDWR), PAGE)
    read_through_a_pause(cluster, source, paused, mapping.at)
    mapping.sync()
    return contents(target) != b"i" * PAGE, f"the file begins with {contents(target)[:4]}"


def from_the_same_mount(cluster, a, b, c):
    return into_a_mapping(cluster, a, f"{a}.source", [0])


def into_ordinary_memory(cluster, a, b, c):
    """A mapping beside it is no reason to fail the read."""
    save(a, b"o" * PAGE)
    Map(os.open(a, os.O_RDWR), PAGE).store(0, b"s")
    buffer = mmap.mmap(-1, PAGE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    interruptions = read_through_a_pause(cluster, f"{a}.source", [0], address)
    return (interruptions, buffer[:]) != (0, b"i" * PAGE), f"the read was interrupted {interruptions} times"


def from_elsewhere(cluster, a, b, c):
    """The third node's mount stands for a slow disk, of whose reads the first node hears nothing."""
    return into_a_mapping(cluster, a, f"{c}.source", [0, 2])


main([from_the_same_mount, into_ordinary_memory, from_elsewhere])
