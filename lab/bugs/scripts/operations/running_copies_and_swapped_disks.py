#!/usr/bin/env python3
"""Follows the parts of docs/operations.md that the other scripts leave out, on a cluster of the given size.

Those are copies of nodes that run, with reboots and packing during the round; a drained machine that is switched off; and disks
that are swapped back too many at once, with a second node on each that was taken out. Exit 1 if the guide does not hold. Needs root.
"""
from common import *

COUNT = int(sys.argv[1])
AT_ONCE = 1 if COUNT < 5 else 2
SPARES = range(COUNT, COUNT + 3)

with tempfile.TemporaryDirectory() as top, Cluster("larkfs", f"{top}/c", COUNT + 3, "--capacity", "256MiB") as cluster:
    members, sums = list(range(COUNT)), {}
    data = [cluster.disk(index) / "data" for index in range(COUNT + 3)]

    def require(holds, what):
        if not holds:
            say("FAILED:", what, ";", cluster.status())
            sys.exit(1)

    def is_well():
        """Starts the nodes that have stopped by themselves, as the service would."""
        for index in members:
            if cluster.processes[index].poll() not in (None, 78):
                cluster.start(index)
        report = cluster.status()
        return report["health"] == "ok" and report["nodes_up"] == len(members) and all(map(cluster.is_mounted, members))

    def check(procedure):
        require(cluster.wait(is_well, 180), f"no `ok` after {procedure}")
        files = read_back([cluster.mounts[index] for index in members], sums, 120)
        require(list(files) == ["right"], f"{procedure}: {files}")
        say(f"{procedure}: {files}")

    def save(count, size):
        for number in range(count):
            name, contents = f"scene {random.getrandbits(64)}", random.randbytes(size)
            Path(cluster.mounts[members[number % len(members)]], name).write_bytes(contents)
            sums[name] = hashlib.md5(contents).hexdigest()

    def larkfs(*words):
        status, text = run("larkfs", *words, data[0], limit=300)
        say(f"larkfs {' '.join(words)}: {status}: {text}")
        return status

    def back_up(index):
        """A file may vanish under `cp` while the node runs."""
        run("cp", "-a", data[index], cluster.disk(index) / "backup")

    def retire(index):
        """In a small cluster the second nodes have widened the groups, so only one of them can be drained."""
        is_drained = larkfs("drain", f"node-{index}") == 0
        require(is_drained or COUNT < 12, "drain")
        cluster.stop(index)
        members.remove(index)
        if is_drained:
            check("switching a drained machine off")
        require(cluster.wait(lambda: larkfs("forget", f"node-{index}") == 0), "forget")
        check("retiring a second node")

    cluster.start(0, is_first=True)
    cluster.wait(lambda: cluster.is_mounted(0))
    each(cluster.start, members[1:])
    require(cluster.wait(is_well, 180), "installing")

    save(120, 30 << 10)
    early, late = members[COUNT // 2:], members[:COUNT // 2]
    each(back_up, early)
    require(cluster.wait(lambda: sum(cluster.total("cleaner_segments_deleted_total", "cleaner_segments_deleted")) > 0, 120), "no packing")
    for index in late:
        cluster.stop(index)
        cluster.start(index)
        check("a reboot")
    time.sleep(20)
    each(back_up, late)
    cluster.stop(*members)
    for index in members:
        shutil.rmtree(data[index])
        require(run("cp", "-a", cluster.disk(index) / "backup", data[index])[0] == 0, "cp")
    each(cluster.start, members)
    if not cluster.wait(is_well, 60):
        require(larkfs("accept-loss", "--yes") == 0, "accept-loss")
    check("restoring copies of running nodes")

    seats = cluster.status()["council"]
    swapped = sorted(members[1:], key=lambda index: cluster.status(index)["node"] in seats)[:AT_ONCE + 1]
    for index in swapped:
        cluster.stop(index)
        data[index].rename(cluster.disk(index) / "old")
        cluster.start(index)
        check("an empty disk")
    save(12, 3 << 20)
    check("saving to the empty disks")
    cluster.stop(*swapped)
    for index, spare in zip(swapped, SPARES):
        data[index].rename(data[spare])
        (cluster.disk(index) / "old").rename(data[index])
        cluster.start(index)
    cluster.wait(is_well, 20)
    say("with the old disks back:", cluster.status()["health"], cluster.status()["concerns"])
    for spare in SPARES[:len(swapped)]:
        cluster.start(spare)
        members.append(spare)
    check("a second node on each disk that was taken out")
    for spare in SPARES[:len(swapped)]:
        retire(spare)
