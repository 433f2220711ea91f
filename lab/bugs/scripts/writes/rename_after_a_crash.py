#!/usr/bin/env python3
"""A node is killed under two programs: one with unsaved writes, and one that has synced its file and left it open.

No node may rename or link the first file into place, `sync` must say why, and the second must not be held back.
A healthy node's log must be whole after another node has rotated it, also one that has it open and mapped.
"""
import mmap, os, signal
from pathlib import Path
from common import judge, run, say


def case(cluster):
    here, there = Path(cluster.mounts[4]), Path(cluster.mounts[0])
    (there / "scene").write_bytes(b"saved")
    log, new, synced = (os.open(here / name, os.O_RDWR | os.O_CREAT | os.O_APPEND) for name in ("log", "new", "synced"))
    os.write(log, b"first line"), os.fsync(log)
    with open(there / "log", "r+b") as viewer, mmap.mmap(viewer.fileno(), 0) as pages:
        pages[0], os.write(log, b", second line")
        is_rotated = run("mv", there / "log", there / "log.1")[0] == 0
    os.write(synced, b"whole"), os.fsync(synced)
    os.write(new, b"first half"), os.fsync(new), os.write(new, b"second half")
    cluster.processes[4].send_signal(signal.SIGKILL)
    refused = [run("mv", there / "new", there / "scene")[0] == 1, run("ln", there / "new", there / "linked")[0] == 1]
    cluster.stop(4)
    cluster.start(4)
    assert cluster.wait(lambda: cluster.is_mounted(4))
    refused += [run("mv", here / "new", here / "scene")[0] == 1, run("sync", there / "new")[0] == 1]
    others = [is_rotated, (there / "log.1").read_bytes() == b"first line, second line", run("mv", there / "synced", there / "final")[0] == 0]
    say(f"refused: {refused}; the other files are as they should be: {others}; the scene holds {(there / 'scene').read_bytes()}")
    return not all(refused + others) or run("mv", there / "new", there / "new.part")[0] != 0


judge(case, 5, "--capacity", "256MiB")
