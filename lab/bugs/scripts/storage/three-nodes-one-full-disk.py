"""Among three nodes, one disk that something else has filled stops every save, if another disk is over half used.

Each node has an ext4 disk of 600 MB and the default capacity, which is half of that. Needs root.
"""
import sys
import tempfile
from common import *


def occupy(disk, name, share):
    """Takes that share of the disk's free room, as the machine's own user might."""
    space = os.statvfs(disk)
    run("fallocate", "-l", int(space.f_bavail * space.f_frsize * share), disk / name)


def save(mount, name):
    code, output = run("dd", "if=/dev/urandom", f"of={mount}/{name}", "bs=1M", "count=1", "conv=fsync", "status=none")
    return "saved" if code == 0 else "hangs" if code is None else output.rsplit(": ", 1)[-1]


def main(cluster):
    cluster.up()
    occupy(cluster.disk(2), "everything", 0.995)
    time.sleep(10)
    say("one disk is full:", outcomes := [save(mount, f"first-{at}") for at, mount in enumerate(cluster.mounts)])
    if set(outcomes) != {"saved"}:
        return not_set_up()
    occupy(cluster.disk(1), "system", 0.55)
    time.sleep(10)
    space = os.statvfs(cluster.disk(1))
    say(f"a second disk is now 55% used, and has {space.f_bavail * space.f_frsize >> 20} MiB free")
    outcomes = [save(mount, f"second-{at}") for at, mount in enumerate(cluster.mounts * 2)]
    time.sleep(3)
    space = os.statvfs(cluster.mounts[0])
    say(f"df shows {space.f_bavail * space.f_frsize >> 20} MiB free; status:", brief(cluster.status()))
    say("two saves of 1 MiB on each node:", outcomes)
    return 0 if set(outcomes) == {"saved"} else 1


with tempfile.TemporaryDirectory() as home:
    with Cluster("larkfs", f"{home}/cluster", 3, volume="600M") as cluster:
        code = main(cluster)
sys.exit(code)
