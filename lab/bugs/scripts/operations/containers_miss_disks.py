"""Three nodes run as in containers, with a directory of their host bound to the same place whether or not the host has its disk.

Their hosts boot without their data disks one at a time. Files are saved, and then all three disks are back at once.
Needs root. Exits 1 if a file cannot be read.
"""
from common import *

COUNT = 8


def require(holds, what):
    if not holds:
        say("cannot be set up:", what)
        sys.exit(2)


def boot_host(cluster, index, has_disk):
    """The host keeps the node's directory in `data/larkfs`, and its disk belongs on `data`."""
    data = cluster.home / f"hosts/{index}/data"
    data.mkdir(parents=True, exist_ok=True)
    for mount_point in cluster.disk(index), data:
        run("umount", "-l", mount_point)
    if has_disk:
        require(run("mount", "--bind", cluster.home / f"disks/{index}", data)[0] == 0, "the host's disk")
    (data / "larkfs").mkdir(exist_ok=True)
    require(run("mount", "--bind", data / "larkfs", cluster.disk(index))[0] == 0, "the container's volume")


with tempfile.TemporaryDirectory() as top, Cluster("larkfs", f"{top}/c", COUNT, "--capacity", "128MiB") as cluster:
    for index in range(COUNT):
        disk = cluster.home / f"disks/{index}"
        disk.mkdir(parents=True)
        require(run("mount", "-t", "tmpfs", "disk", disk)[0] == 0, "a disk")
        cluster.volumes += [cluster.disk(index), cluster.home / f"hosts/{index}/data", disk]
        boot_host(cluster, index, has_disk=True)
    cluster.up()
    seats = cluster.status()["council"]
    machines = [index for index in range(1, COUNT) if cluster.status(index)["node"] not in seats][:3]
    require(len(machines) == 3, "three machines without seats")
    for index in machines:
        cluster.stop(index)
        boot_host(cluster, index, has_disk=False)
        cluster.start(index)
        require(cluster.wait(lambda: cluster.is_mounted(index)), "a stand-in")
        time.sleep(3)
        require(cluster.wait(lambda: cluster.is_ok() or "no duties" in str(cluster.status())), "the rebuild")
        time.sleep(3)
    sums = fill(cluster.mounts[:1], 12, 3 << 20)
    time.sleep(3)
    cluster.stop(*machines)
    for index in machines:
        boot_host(cluster, index, has_disk=True)
        cluster.start(index)
    require(cluster.wait(lambda: all(map(cluster.is_mounted, machines))), "the real disks")
    files = read_back([cluster.mounts[machines[0]]], sums, 60)
    say("files:", files, "| status:", brief(cluster.status()))
sys.exit(int(set(files) != {"right"}))
