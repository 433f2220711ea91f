"""Nodes that cannot see their callers in /proc, as in a container, must give right answers or refuse to mount.

Each node has a process namespace of its own. Three of them make the same 300 renames at once. Exits 1 if one has two winners.
"""
import threading
from common import *

JOBS = 300
HIDING = '#!/bin/sh\n[ "$1" != node ] || exec unshare --pid --kill-child larkfs "$@"\nexec larkfs "$@"\n'


def claim(mount, start):
    for job in range(JOBS):
        start.wait()
        try:
            yield os.rename(f"{mount}/new/{job}", f"{mount}/taken/{job}") is None
        except FileNotFoundError:
            yield False


def main(cluster):
    cluster.start(0, is_first=True)
    cluster.wait(lambda: cluster.is_mounted(0) or cluster.processes[0].poll() is not None)
    if cluster.processes[0].poll():
        say("the node refuses:", log := (cluster.home / "0.log").read_text().strip())
        return 0 if "process namespace" in log else 2
    cluster.start(1), cluster.start(2)
    if not cluster.wait(lambda: all(map(cluster.is_mounted, range(3))) and run("mkdir", f"{cluster.mounts[0]}/new")[0] == 0):
        return not_set_up()
    os.mkdir(f"{cluster.mounts[0]}/taken")
    each(lambda job: Path(cluster.mounts[0], f"new/{job}").write_bytes(b""), range(JOBS))
    start = threading.Barrier(3, timeout=60)
    doubles = sum(sum(it) > 1 for it in zip(*each(lambda mount: list(claim(mount, start)), cluster.mounts)))
    say(f"{doubles} of {JOBS} renames had more than one winner")
    return int(doubles > 0)


with tempfile.TemporaryDirectory() as home:
    hiding = Path(home, "larkfs")
    hiding.write_text(HIDING), hiding.chmod(0o755)
    with Cluster(hiding, f"{home}/c", 3, "--capacity", "256MiB") as cluster:
        code = main(cluster)
sys.exit(code)
