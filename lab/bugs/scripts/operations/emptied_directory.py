"""The data directories of three running nodes are emptied, one at a time, with a wait for `ok` in between. Needs root.

A node must notice that its files are gone: it must stop, or status must leave `ok`. One that stops is started again here.
Files are then saved with status `ok`, and all nodes are stopped cleanly and started. The files must be there.
Exits 1 if they are not, 0 if they are or if status never said `ok` again, 2 if the case could not be set up.
"""
import sys, tempfile
from common import *

LARKFS, COUNT = shutil.which("larkfs"), 5
EVERYONE = range(COUNT)

with tempfile.TemporaryDirectory() as top, Cluster(LARKFS, f"{top}/c", COUNT, "--capacity", "128MiB") as cluster:
    def revive():
        for index in EVERYONE:
            if cluster.processes[index].poll() is not None:
                say("node", index, "has stopped:", (cluster.home / f"{index}.log").read_text().splitlines()[-1])
                shutil.rmtree(cluster.disk(index) / "data")
                cluster.start(index)

    try:
        cluster.up()
    except AssertionError:
        sys.exit(not_set_up())
    for index in 4, 3, 2:
        for path in (cluster.disk(index) / "data").iterdir():
            path.unlink()
        time.sleep(25)
        revive()
        is_ok = cluster.wait(cluster.is_ok, 20)
        say(f"25 s after node {index} was emptied:", brief(cluster.status()))
        if not is_ok:
            sys.exit(0)
    sums = fill(cluster.mounts[:2], 5, 1 << 20)
    cluster.wait(cluster.is_ok, 20)
    say("saved", len(sums), "files;", brief(cluster.status()), run(LARKFS, "fsck", cluster.mounts[0])[1])
    say("a clean stop of all:", cluster.stop(*EVERYONE))
    for index in EVERYONE:
        cluster.start(index)
    time.sleep(3)
    revive()
    cluster.wait(lambda: cluster.is_mounted(0) and cluster.is_ok(), 30)
    files = read_back(cluster.mounts[:1], sums, 15) if cluster.is_mounted(0) else {"no mount": len(sums)}
    say("files:", files)
sys.exit(int(set(files) != {"right"}))
