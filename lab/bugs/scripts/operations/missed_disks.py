"""Three machines boot without their data disks one at a time, with no configuration file and no entry in /etc/fstab.

Files are saved, and then all three disks are mounted again at once. Needs root. Exits 1 if a file cannot be read.
"""
from common import *

COUNT = 8


def require(holds, what):
    if not holds:
        say("cannot be set up:", what)
        sys.exit(2)


def mount_disk(cluster, index):
    require(run("mount", "--bind", cluster.home / f"real/{index}", cluster.disk(index))[0] == 0, "mount")
    cluster.volumes.append(cluster.disk(index))


with tempfile.TemporaryDirectory() as top, Cluster("larkfs", f"{top}/c", COUNT, "--capacity", "128MiB") as cluster:
    for index in range(COUNT):
        (cluster.home / f"real/{index}").mkdir(parents=True)
        mount_disk(cluster, index)
    cluster.up()
    seats = cluster.status()["council"]
    machines = [index for index in range(1, COUNT) if cluster.status(index)["node"] not in seats][:3]
    require(len(machines) == 3, "three machines without seats")
    for index in machines:
        cluster.stop(index)
        require(run("umount", "-l", cluster.disk(index))[0] == 0, "umount")
        cluster.start(index)
        require(cluster.wait(lambda: cluster.is_mounted(index)), "a stand-in")
        time.sleep(3)
        require(cluster.wait(lambda: cluster.is_ok() or "no duties" in str(cluster.status())), "the rebuild")
        time.sleep(3)
    sums = fill(cluster.mounts[:1], 12, 3 << 20)
    time.sleep(3)
    cluster.stop(*machines)
    for index in machines:
        mount_disk(cluster, index)
        cluster.start(index)
    require(cluster.wait(lambda: all(map(cluster.is_mounted, machines))), "the real disks")
    files = read_back([cluster.mounts[machines[0]]], sums, 60)
    say("files:", files, "| status:", brief(cluster.status()))
sys.exit(int(set(files) != {"right"}))
