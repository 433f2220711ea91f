"""Something else fills every node's disk to its last block and inode, and then all nodes are killed, twice.

Needs root. Exits 1 if a node does not start, a file reads wrong, or commands do not work once there is room again.
"""
from common import *

EVERYONE = range(3)


def fill_disk(disk):
    run("dd", "if=/dev/zero", f"of={disk}/filler", "bs=64k", "oflag=append", "conv=notrunc")
    run("touch", *(f"{disk}/filler {number}" for number in range(200)))


def main(cluster):
    sums = fill(cluster.mounts, 3, 200_000)
    for _cut in range(2):
        for process in cluster.processes.values():
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        for index in EVERYONE:
            Path(cluster.disk(index), "data", "control").unlink(missing_ok=True)
            fill_disk(cluster.disk(index))
        for index in EVERYONE:
            cluster.start(index, is_first=index == 0)
        if not cluster.wait(lambda: all(map(cluster.is_mounted, EVERYONE)), 60):
            say("the nodes do not start")
            return 1
        files = read_back(cluster.mounts[:1], sums, 60, len(sums))
        say("files:", files)
        if set(files) != {"right"}:
            return 1
    for index in EVERYONE:
        for filler in cluster.disk(index).glob("filler*"):
            filler.unlink()
    return not cluster.wait(cluster.is_ok)


with tempfile.TemporaryDirectory() as top, Cluster("larkfs", f"{top}/c", 3, "--capacity", "64MiB") as cluster:
    for disk in map(cluster.disk, EVERYONE):
        if run("mount", "-t", "tmpfs", "-o", "size=96m,nr_inodes=200", "none", disk)[0] != 0:
            sys.exit(not_set_up())
        cluster.volumes.append(disk)
    cluster.up()
    is_shown = main(cluster)
sys.exit(int(is_shown))
