#!/usr/bin/env python3
"""A job is killed while its node is still sending its output. No node fails. As soon as it has ended, it is run again on
another node, into the same file. Nothing of the first run may land on that. Needs `larkfs-lab` too, for slow links.
"""
import os, signal, subprocess, sys, tempfile
from pathlib import Path
from common import run, say

JOB = """
import os, sys
if sys.argv[2] == "a child's writes" and os.fork():
    os.wait()
file = os.open(sys.argv[1], os.O_RDWR)
if sys.argv[2] == "stores":
    import mmap
    pages = mmap.mmap(file, 0)
    pages[:] = b"K" * len(pages)
else:
    for _ in range(24):
        os.write(file, b"K" * (1 << 20))
print(flush=True)
input()
"""


def is_overwritten(home, way, mode):
    name = f"{way}-{mode}"
    first, second = (Path(f"{home}/c/mnt/{node}/{name}") for node in (1, 2))
    with open(first, "wb") as file:
        file.truncate(24 << 20)
    job = subprocess.Popen([sys.executable, "-c", JOB, first, way], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                           start_new_session=True)
    job.stdout.readline()
    os.killpg(job.pid, signal.SIGKILL)
    job.wait()
    with open(second, mode) as file:
        file.seek(23 << 20)
        file.write(b"second try")
    # This waits for whatever the first node has left. It fails if that has been dropped, which is right too.
    run("sync", first)
    with open(second, "rb") as file:
        file.seek(23 << 20)
        found = file.read(10)
    say(f"{way}, and then a save with mode {mode}: {found}")
    return found != b"second try"


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home:
    status = 2
    try:
        if run(*f"larkfs-lab up --nodes 5 --dir {home}/c --capacity 256MiB --cache 32MiB --link 200mbit".split())[0] == 0:
            ways = [("writes", "wb"), ("writes", "r+b"), ("stores", "wb"), ("a child's writes", "wb"), ("a child's writes", "r+b")]
            status = int(any([is_overwritten(home, *it) for it in ways]))
    finally:
        run("larkfs-lab", "down", "--dir", f"{home}/c")
sys.exit(status)
