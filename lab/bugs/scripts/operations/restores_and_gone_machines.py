#!/usr/bin/env python3
"""Follows the parts of docs/operations.md that backups_and_new_images.py leaves out, on a cluster of the given size.

Those are backups with `tar`, restoring as many machines as may catch up, "anything else", a restore under another key, doing without
machines that do not answer, and the command on both sides of a split. Exit 1 if the guide does not hold. Needs root.
"""
import sys, tempfile
from common import *

COUNT = int(sys.argv[1])
EVERYONE = range(COUNT)

with tempfile.TemporaryDirectory() as top, Cluster("larkfs", f"{top}/c", COUNT, "--capacity", "128MiB") as cluster:
    data = [cluster.disk(index) / "data" for index in EVERYONE]

    def require(holds, what):
        if not holds:
            say("FAILED:", what, ";", brief(cluster.status()))
            sys.exit(1)

    def is_well():
        report = cluster.status()
        return report["health"] == "ok" and report["nodes_up"] == COUNT and all(map(cluster.is_mounted, EVERYONE))

    def check(procedure):
        require(cluster.wait(is_well, 180), f"no `ok` after {procedure}")
        files = read_back(cluster.mounts, sums, 120)
        require(list(files) == ["right"], f"{procedure}: {files}")
        say(f"{procedure}: {files}")

    def restore(*machines):
        cluster.stop(*machines)
        for index in machines:
            shutil.rmtree(data[index])
            require(run("tar", "-xf", "backup.tar", cwd=cluster.disk(index))[0] == 0, "tar")
            (data[index] / "machine").unlink()
        each(cluster.start, machines)

    def accept_loss(index, *words):
        status, text = run("larkfs", "accept-loss", *words, data[index], limit=300)
        say(f"accept-loss {' '.join(words)}: {status}: {text}")
        return status, text

    def go_on_without(index, gone):
        """It refuses while a lease is left, or a node has yet to open its disk, and the guide says to run it again."""
        names = ",".join(f"node-{it}" for it in gone)
        is_done = lambda: accept_loss(index, "--yes", "--gone", names)[0] in (0, 2)
        require(cluster.wait(is_done, 120), "accept-loss refuses to do without the machines that are gone")

    try:
        cluster.up()
    except AssertionError:
        sys.exit(not_set_up())
    sums = fill(cluster.mounts, 2, 1 << 20)
    require(cluster.wait(is_well, 180), "no `ok` after the first saves")
    cluster.stop(*EVERYONE)
    for index in EVERYONE:
        require(run("tar", "-cf", "backup.tar", "data", cwd=cluster.disk(index))[0] == 0, "tar")
    each(cluster.start, EVERYONE)
    check("a backup with tar")
    restore(*range(1, 3 if COUNT >= 5 else 2))
    check("restoring as many as catch up")

    restore(*range(1, COUNT))
    if not cluster.wait(is_well, 20):
        require(accept_loss(0, "--yes")[0] == 0, "the council was not founded anew")
    check("restoring all but one")

    cluster.stop(*EVERYONE)
    (cluster.home / "key").unlink()
    run("larkfs", "keygen", cluster.home / "key")
    restore(*EVERYONE)
    check("restoring all under another key")

    # Each side is off while the other is given up, which is the same to both as a dead switch.
    smaller = range(COUNT - max(1, COUNT // 4), COUNT)
    larger = range(smaller[0])
    cluster.stop(*larger)
    require(cluster.wait(lambda: cluster.status(smaller[0])["health"] in ("isolated", "unavailable")), "status hides the split")
    go_on_without(smaller[0], larger)
    cluster.stop(*smaller)
    each(cluster.start, larger)
    cluster.wait(lambda: all(map(cluster.is_mounted, larger)), 20)
    go_on_without(0, smaller)
    require(cluster.wait(lambda: cluster.is_mounted(0)), "the larger side does not mount")
    require(run("touch", f"{cluster.mounts[0]}/on the larger side")[0] == 0, "the larger side takes no save")
    each(cluster.start, smaller)
    require(cluster.wait(lambda: "a cluster of their own" in brief(cluster.status())), "status does not name the smaller side")
    require(accept_loss(0, "--yes")[0] == 0, "the sides were not joined")
    check("the command on both sides")
    require(os.path.exists(f"{cluster.mounts[-1]}/on the larger side"), "a save of the larger side is gone")
