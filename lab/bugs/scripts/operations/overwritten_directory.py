"""A backup is copied over the files of three running nodes, in place, one node at a time with a wait for `ok` in between.

No file gets shorter or changes its inode. A node must notice all the same: it must stop, or status must leave `ok`.
One that stops is started again here. What was saved after the backup must be there once all nodes have restarted.
Exits 1 if it is not, 0 if it is or if status never said `ok` again, 2 if the case could not be set up.
"""
import sys, tempfile
from common import *

LARKFS, COUNT = shutil.which("larkfs"), 5
EVERYONE, VICTIMS = range(COUNT), (4, 3, 2)

with tempfile.TemporaryDirectory() as top, Cluster(LARKFS, f"{top}/c", COUNT, "--capacity", "128MiB") as cluster:
    def revive():
        for index in EVERYONE:
            if cluster.processes[index].poll() is not None:
                say("node", index, "has stopped:", (cluster.home / f"{index}.log").read_text().splitlines()[-1])
                cluster.start(index)

    def is_whole():
        revive()
        return all(map(cluster.is_mounted, EVERYONE)) and cluster.is_ok()

    try:
        cluster.up()
        for index in VICTIMS:
            cluster.stop(index)
            assert run("cp", "-a", cluster.disk(index) / "data", cluster.disk(index) / "backup")[0] == 0
            cluster.start(index)
            assert cluster.wait(is_whole)
        sums = fill(cluster.mounts[:2], 5, 1 << 20)
        assert cluster.wait(is_whole)
    except AssertionError:
        sys.exit(not_set_up())
    for index in VICTIMS:
        for path in filter(Path.is_file, (cluster.disk(index) / "backup").iterdir()):
            run("dd", f"if={path}", f"of={cluster.disk(index) / 'data' / path.name}", "bs=1M", "conv=notrunc")
        time.sleep(10)
        is_ok = cluster.wait(is_whole, 60)
        say(f"after node {index} was overwritten:", brief(cluster.status()))
        if not is_ok:
            sys.exit(0)
    say("a clean stop of all:", cluster.stop(*EVERYONE))
    for index in EVERYONE:
        cluster.start(index)
    cluster.wait(is_whole, 60)
    files = read_back(cluster.mounts[:1], sums, 15) if cluster.is_mounted(0) else {"no mount": len(sums)}
    say("files:", files)
sys.exit(int(set(files) != {"right"}))
