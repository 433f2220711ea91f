"""A job has mapped a sparse file when its directory exceeds its quota. Once writes are refused, it fills the file.

Exits 1 if those stores are saved.
"""

import subprocess
import sys
from pathlib import Path

from common import Cluster
from history_tools import MIB, give_up, lark, verdict
from mounts import attempt, judge

JOB = """
import mmap, os, sys
with open(sys.argv[1], "w+b", 0) as file:
    file.truncate(8 << 20)
    pages = mmap.mmap(file.fileno(), 0)
    print(flush=True), sys.stdin.readline()
    pages[:] = os.urandom(len(pages))
    pages.flush()
"""


def case(cluster: Cluster) -> bool:
    (tree := Path(cluster.mounts[0], "job")).mkdir()
    job = subprocess.Popen([sys.executable, "-c", JOB, tree / "output"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    with open(tree / "log", "wb", 0) as log:
        log.write(b"L" * 2 * MIB)
        lark("quota", "set", tree, "1MiB")
        if not cluster.wait(lambda: attempt(log.write, b"L") == "EDQUOT"):
            give_up("writes are not refused")
    job.communicate()
    return verdict(job.returncode == 0, "8 MiB were saved beyond the quota", "the stores were refused")


judge(case, 3, "--capacity", "300MiB")
