#!/usr/bin/env python3
"""A program closes its descriptor while its write through io_uring is under way, waits for that write, and exits with 0.

Another node must read the new bytes at once. The other nodes are paused briefly, so that the write waits for its manager.
"""
import ctypes, os, signal, struct, threading, time
from pathlib import Path
from common import judge, say
from ring import Ring

WRITE = 23


def overwrite(path, others):
    ring, file, data = Ring(), os.open(path, os.O_WRONLY), ctypes.create_string_buffer(b"new")
    entry, results = struct.pack("BBHiQQi36x", WRITE, 0, 0, file, 0, ctypes.addressof(data), 3), []
    writer = threading.Thread(target=lambda: results.append(ring.submit(entry)))
    resume = threading.Timer(0.3, lambda: [os.kill(it, signal.SIGCONT) for it in others])
    for other in others:
        os.kill(other, signal.SIGSTOP)
    resume.start(), writer.start()
    time.sleep(0.15)
    os.close(file)
    resume.join(), writer.join()
    return results


def case(cluster):
    here, there = (Path(mount, "file") for mount in cluster.mounts[:2])
    here.write_bytes(b"old bytes")
    if (child := os.fork()) == 0:
        try:
            os._exit(0 if overwrite(here, [cluster.processes[it].pid for it in (1, 2)]) == [3] else 1)
        finally:
            os._exit(1)
    # On a very busy host, the descriptor may have been closed before the write began.
    has_written = os.waitpid(child, 0)[1] == 0
    found = there.read_bytes()
    say(f"written: {has_written}, and found: {found}")
    return has_written and found != b"new bytes"


judge(case, 3, "--capacity", "256MiB")
