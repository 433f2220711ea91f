#!/usr/bin/env python3
"""Programs are killed while their node is paused, and are slow to close their files once it is back.

One is held in its exit by a debugger, and three have stored to mappings. Another node has saved all of those files
meanwhile, and nothing of the killed programs may land on them.
"""
import os, signal, threading, time
from pathlib import Path
from common import judge, say
from kernel_cases import Map, libc

PTRACE_SEIZE, PTRACE_DETACH, PTRACE_O_TRACEEXIT = 0x4206, 17, 0x40
NAMES = ["held", "mapped", "mapped and closed", "mapped by a thread"]


def start(write):
    """Returns a child that has written, and that is waiting to be killed."""
    done, tell = os.pipe()
    if (child := os.fork()) == 0:
        write()
        os.write(tell, b".")
        time.sleep(600)
    os.read(done, 1)
    return child


def case(cluster):
    here, there = Path(cluster.mounts[4]), Path(cluster.mounts[0])
    for name in NAMES:
        (there / name).write_bytes(b"first try")

    def store(name, closes):
        pages = Map(file := os.open(here / name, os.O_RDWR), 9)
        if closes:
            os.close(file)
        pages.store(0, b"STALE")

    def store_in_thread():
        threading.Thread(target=time.sleep, args=[600]).start()
        (thread := threading.Thread(target=store, args=["mapped by a thread", True])).start()
        thread.join()

    children = [start(lambda: store("mapped", False)), start(lambda: store("mapped and closed", True)), start(store_in_thread)]
    children.append(held := start(lambda: os.write(os.open(here / "held", os.O_WRONLY), b"STALE")))
    cluster.processes[4].send_signal(signal.SIGSTOP)
    assert libc.ptrace(PTRACE_SEIZE, held, None, PTRACE_O_TRACEEXIT) == 0
    for child in children:
        os.kill(child, signal.SIGKILL)
    time.sleep(6)
    for name in NAMES:
        (there / name).write_bytes(b"second try")
    cluster.processes[4].send_signal(signal.SIGCONT)
    time.sleep(4)
    libc.ptrace(PTRACE_DETACH, held, None, None)
    for child in children:
        os.waitpid(child, 0)
    time.sleep(2)
    found = {name: (there / name).read_bytes() for name in NAMES}
    say(found)
    return set(found.values()) != {b"second try"}


judge(case, 5, "--capacity", "256MiB")
