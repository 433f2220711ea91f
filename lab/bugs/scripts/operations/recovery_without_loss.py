"""Follows those steps of docs/recovery.md that must bring every file back, on seven nodes. Needs root.

    recovery_without_loss.py disks_return|disks_return_late|moved_disks|second_cluster|pinned|copy_waits|spares

Exits 1 if a verdict is not the guide's, if the steps do not end in `ok`, or if a file then reads wrong.
"""

import sys
import tempfile
from pathlib import Path

from common import Cluster, brief, fill, read_back, run, say, status

COUNT = 7


def data(index):
    return cluster.disk(index) / "data"


def require(condition, what):
    if not cluster.wait(condition):
        say("FAILED:", what, ";", brief(status("larkfs", data(0))))
        sys.exit(1)


def await_verdict(*verdicts, on=0):
    require(lambda: status("larkfs", data(on))["health"] in verdicts, verdicts)
    say(brief(status("larkfs", data(on))))


def await_ok(count=COUNT):
    require(lambda: cluster.is_ok() and cluster.status()["nodes_up"] == count, f"ok with {count} up")


def larkfs(*words):
    code, text = run("larkfs", *words, cluster.mounts[0], limit=150)
    say("$ larkfs", *words, f"-> {code}\n{text[-400:]}")
    return code


def start(*machines):
    for index in machines:
        cluster.start(index)


def swap(machines, away, back=None):
    """With no directory to put `back`, they start with empty ones."""
    cluster.stop(*machines)
    for index in machines:
        data(index).rename(cluster.disk(index) / away)
        if back:
            (cluster.disk(index) / back).rename(data(index))
    start(*machines)


def disks_return(is_accepted=False):
    swap([4, 5, 6], "real")
    await_verdict("lost", "isolated")
    if is_accepted:
        require(lambda: run("larkfs", "accept-loss", "--yes", data(0), limit=150)[0] in (0, 2), "accept-loss")
        await_ok()
    swap([4, 5, 6], "spare", "real")
    # A spare that has had duties may have the only copies of what was saved or moved meanwhile.
    if is_accepted and not cluster.wait(cluster.is_ok, 15):
        start_spares([4, 5, 6])


def disks_return_late():
    disks_return(is_accepted=True)


def moved_disks():
    cluster.stop(4, 5, 6)
    await_verdict("unavailable", "isolated")
    for index in (4, 5, 6):
        data(index).rename(data(index + 3))
        (data(index + 3) / "machine").unlink()
    start(7, 8, 9)


def second_cluster():
    cluster.stop(*range(COUNT))
    data(0).rename(cluster.disk(0) / "real")
    cluster.start(0, is_first=True)
    await_verdict("forming")
    start(*range(1, COUNT))
    swap([0], "second", "real")


def pinned():
    flood = Path(cluster.mounts[0], "flood")
    run("dd", "if=/dev/urandom", f"of={flood}", "bs=1M", "conv=fsync")
    await_verdict("full")
    larkfs("snapshot", "take", "kept")
    flood.unlink()
    larkfs("snapshot", "drop", "kept")
    require(lambda: run("dd", "if=/dev/urandom", f"of={flood}", "bs=1M", "count=50", "conv=fsync")[0] == 0, "room")


def copy_waits():
    cluster.stop(*range(COUNT))
    data(0).rename(cluster.disk(0) / "original")
    run("cp", "-a", cluster.disk(0) / "original", data(0))
    start(*range(5))
    if cluster.wait(lambda: "remove the file `origin`" in (cluster.home / "0.log").read_text(), 30):
        say("the copy waits")
        cluster.stop(0)
        (data(0) / "origin").unlink()
        start(0)
    await_verdict("degraded")
    # Status is degraded once one of them is down, and the other is refused until its own lease has ended.
    for name in ("node-5", "node-6"):
        require(lambda name=name: larkfs("forget", name) == 0, f"forgetting {name}")
    start(7, 8)


def start_spares(machines):
    seconds = [index + 3 for index in machines]
    for index in machines:
        (cluster.disk(index) / "spare").rename(data(index + 3))
    start(*seconds)
    await_ok(COUNT + 3)
    for left, index in zip((2, 1, 0), seconds, strict=True):
        larkfs("drain", f"node-{index}")
        cluster.stop(index)
        require(lambda index=index: larkfs("forget", f"node-{index}") == 0, "forget")
        await_ok(COUNT + left)


def spares():
    for index in (4, 5, 6):
        swap([index], "real")
        await_verdict("degraded", "settling")
        await_ok()
    swap([4, 5, 6], "spare", "real")
    cluster.wait(lambda: not cluster.is_ok(), 10)
    start_spares([4, 5, 6])


with tempfile.TemporaryDirectory() as top, Cluster("larkfs", f"{top}/c", COUNT + 3, "--capacity", "48MiB") as cluster:
    cluster.start(0, is_first=True)
    require(lambda: cluster.is_mounted(0), "the first mount")
    start(*range(1, COUNT))
    await_ok()
    require(lambda: all(map(cluster.is_mounted, range(COUNT))), "the mounts")
    sums = fill(cluster.mounts[:COUNT], 4, 700_000)
    await_ok()
    globals()[sys.argv[1]]()
    await_ok()
    say(files := read_back(cluster.mounts[:1], sums, 20))
    is_right = set(files) == {"right"} and larkfs("fsck") == 0
sys.exit(not is_right)
