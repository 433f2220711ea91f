"""Every machine's data directory is put back from its own backup. The backups were taken seconds apart. Needs root.

operations.md: "Restored from a backup: harmless", and such a directory "catches up by itself".
The files were saved before the first backup, so every backup has them. Each node is stopped while it is copied.
The script follows the guide: it waits, then removes `origin` and restarts, and then runs `accept-loss --yes`.
Exits 1 if the files still cannot be read, 0 if they can, 2 if the case could not be set up.
"""
import sys, tempfile
from common import *

LARKFS, COUNT = shutil.which("larkfs"), 5
EVERYONE = range(COUNT)

with tempfile.TemporaryDirectory() as top, Cluster(LARKFS, f"{top}/c", COUNT, "--capacity", "128MiB") as cluster:
    are_mounted = lambda: all(map(cluster.is_mounted, EVERYONE))
    data = [cluster.disk(index) / "data" for index in EVERYONE]
    try:
        cluster.up()
        sums = fill(cluster.mounts, 4, 100 << 10)
        for index in EVERYONE:
            assert cluster.wait(lambda: are_mounted() and cluster.is_ok())
            cluster.stop(index)
            assert run("cp", "-a", data[index], cluster.disk(index) / "backup")[0] == 0
            cluster.start(index)
        assert cluster.wait(lambda: are_mounted() and cluster.is_ok())
    except AssertionError:
        sys.exit(not_set_up())
    cluster.stop(*EVERYONE)
    for index in EVERYONE:
        shutil.rmtree(data[index])
        run("cp", "-a", cluster.disk(index) / "backup", data[index])
        (cluster.home / f"{index}.log").write_text("")
    for index in EVERYONE:
        cluster.start(index)
    if not cluster.wait(are_mounted, 40):
        erased = [index for index in EVERYONE if "fetched anew" in (cluster.home / f"{index}.log").read_text()]
        say("mounted:", sum(map(cluster.is_mounted, EVERYONE)), "; nodes that have erased their metadata:", erased)
        cluster.stop(*EVERYONE)
        for index in EVERYONE:
            (data[index] / "origin").unlink(missing_ok=True)
            cluster.start(index)
        cluster.wait(are_mounted, 30)
        say("mounted without `origin`:", sum(map(cluster.is_mounted, EVERYONE)))
    if not (are_mounted() and cluster.wait(cluster.is_ok, 20)):
        say("accept-loss --yes:", run(LARKFS, "accept-loss", "--yes", data[COUNT - 1], limit=40))
        cluster.wait(are_mounted, 15)
    mounts = [cluster.mounts[index] for index in EVERYONE if cluster.is_mounted(index)]
    files = read_back(mounts, sums, 15) if mounts else {"no mount": len(sums)}
    say("files:", files)
sys.exit(int(set(files) != {"right"}))
