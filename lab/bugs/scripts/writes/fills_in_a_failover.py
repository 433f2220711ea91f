"""A shard's manager dies. A program then has hundreds of pages read ahead, of a file that it could store to.

Those fills must wait until the new manager has listed their node as a writer, and that manager waits for the dirty pages of
another file. Exits 1 if the two wait for each other until the node is deprived of its lease, or if a load or a store goes wrong.
"""
import os, sys, time
from common import judge, run, say

WORK = """
import mmap, os, signal, sys
top, manager, step = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
def mapped(name, size):
    fd = os.open(f"{top}/{name}", os.O_RDWR | os.O_CREAT)
    os.ftruncate(fd, size), os.pwrite(fd, b"!", size - 1), os.fsync(fd)
    return mmap.mmap(fd, 0)
dirty, cold = mapped("dirty", 4096), mapped("cold", 300 << 20)
dirty[0] = 1
os.kill(manager, signal.SIGKILL)
for offset in range(0, len(cold), 1 << 20):
    cold.madvise(mmap.MADV_WILLNEED, offset, step)
assert cold[-1:] == b"!"
cold[0] = 2
dirty.flush(), cold.flush()
"""


def case(c):
    top = f"{c.mounts[1]}/shot"
    os.mkdir(top)
    began = time.monotonic()
    status, output = run(sys.executable, "-c", WORK, f"{c.mounts[4]}/shot", c.processes[1].pid, sys.argv[1], limit=120)
    was_stuck = time.monotonic() - began > 20 and "has ended this node's lease" in (c.home / "4.log").read_text()
    say(f"the node was stuck: {was_stuck}; the program ended with", status, output)
    return was_stuck or status != 0 or [open(f"{c.mounts[0]}/shot/{name}", "rb").read(1) for name in ("dirty", "cold")] != [b"\1", b"\2"]


judge(case, 5, "--capacity", "256MiB")
