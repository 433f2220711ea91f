"""A program keeps storing to a shared mapping during `larkfs stop --all`. If the command and the node end with status
0, every store that the program made without a signal must be in the file. With `control`, it stops storing before the
command. With `msync`, it saves each."""

import struct
import subprocess
import sys
import time
from pathlib import Path

from common import judge, not_set_up, run, say

PROGRAM = """
import mmap, os, struct, sys, time
path, tally, mode = sys.argv[1:]
file, tally = os.open(path, os.O_CREAT | os.O_RDWR), os.open(tally, os.O_CREAT | os.O_WRONLY)
os.ftruncate(file, 1 << 20)
mapping = mmap.mmap(file, 1 << 20)
for number in range(1, 200 if mode == "control" else 20000):
    mapping[number * 8 - 8:number * 8] = struct.pack("q", number)
    if mode == "msync":
        mapping.flush()
    os.pwrite(tally, b"%12d" % number, 0)
    time.sleep(0.002)
time.sleep(60)
"""


def case(cluster):
    tally, nodes = cluster.home / "tally", range(cluster.count)
    program = subprocess.Popen(
        [sys.executable, "-c", PROGRAM, f"{cluster.mounts[1]}/frames", tally, (sys.argv[1:] or ["plain"])[0]],
        stderr=subprocess.DEVNULL,
    )
    time.sleep(3)
    before, stopped = int(tally.read_text()), run("larkfs", "stop", "--all", cluster.mounts[0])
    ends = [cluster.processes[it].wait() for it in nodes]
    time.sleep(1)
    fate, made = program.poll(), int(tally.read_text())
    program.kill()
    say(f"the command gave {stopped}, the nodes {ends}, the program {fate}")
    [cluster.start(it) for it in nodes]
    if not cluster.wait(lambda: cluster.is_mounted(2)):
        return not_set_up()
    found = struct.unpack_from(f"{made}q", Path(cluster.mounts[2], "frames").read_bytes())
    missing = [number for number, it in enumerate(found, 1) if it != number]
    say(
        f"{before} stores were made before the command, and {made} in all; {len(missing)} are missing: {missing[:1]} to {missing[-1:]}"  # noqa: E501
    )
    is_broken = bool(missing) and stopped[0] == 0 and not any(ends)
    say("BROKEN: stores were dropped, and every status was 0" if is_broken else "held")
    return is_broken


judge(case, 3, "--capacity", "128MiB")
