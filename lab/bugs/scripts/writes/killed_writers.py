#!/usr/bin/env python3
"""Programs with unsaved writes are killed while their node is paused, and another node then saves their files.

None of those writes may land when the node returns, even through a descriptor that the parent still has. The parent's own
write must land, although the killed programs had its descriptor too.
"""
import os, signal, time
from pathlib import Path
from common import judge, say

OWN = [f"own{number}" for number in range(6)]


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
    for name in *OWN, "inherited", "parent":
        (there / name).write_bytes(b"first try")
    inherited, parent = (os.open(here / name, os.O_WRONLY) for name in ("inherited", "parent"))
    own = lambda: [os.write(file, b"STALE") for file in [os.open(here / name, os.O_WRONLY) for name in OWN]]
    children = {start(own): signal.SIGKILL, start(lambda: os.write(inherited, b"STALE")): signal.SIGTERM}
    os.write(parent, b"FIRST")
    cluster.processes[4].send_signal(signal.SIGSTOP)
    for child, how in children.items():
        os.kill(child, how)
    time.sleep(6)
    for name in *OWN, "inherited":
        (there / name).write_bytes(b"second try")
    cluster.processes[4].send_signal(signal.SIGCONT)
    for child in children:
        os.waitpid(child, 0)
    os.fsync(parent)
    time.sleep(4)
    found = {name: (there / name).read_bytes() for name in (*OWN, "inherited", "parent")}
    say(found)
    return found.pop("parent") != b"FIRST try" or set(found.values()) != {b"second try"}


judge(case, 5, "--capacity", "256MiB")
