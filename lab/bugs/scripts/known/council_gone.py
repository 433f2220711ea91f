"""council_gone.py: machines with seats in the council get a new image. Can anybody reach the files afterwards?

Case 1: two of four machines, which docs/operations.md allows ("at most two machines at a time").
Case 2: three of twelve. That is more than parity covers, so some files may be lost, but the others must come back
        once an operator has run `larkfs accept-loss --yes`.
Exit 1 if, in either case, not one file can be read in the end. Needs root, and `larkfs` on PATH."""
import sys, tempfile
from common import *

LARKFS = shutil.which("larkfs")


def case(count, emptied):
    name = f"{emptied} of {count}:"
    with tempfile.TemporaryDirectory() as top, Cluster(LARKFS, f"{top}/c", count, "--capacity", "256MiB") as cluster:
        cluster.up()
        sums = fill(cluster.mounts, 3, 20 << 10)
        if not cluster.wait(cluster.is_ok):
            sys.exit(not_set_up())
        seats = cluster.status()["council"]
        seated = [index for index in range(count) if cluster.status(index)["node"] in seats]
        victims = sorted(seated, reverse=True)[:emptied]
        others = [index for index in range(count) if index not in victims]
        mounts = [cluster.mounts[index] for index in others]
        time.sleep(3)
        say(name, "seats on", seated, "; stopping", victims, "cleanly:", cluster.stop(*victims))
        for index in victims:
            shutil.rmtree(cluster.disk(index) / "data")
            cluster.start(index)
        cluster.wait(lambda: all(map(cluster.is_mounted, victims)), 30)
        say(name, "emptied machines that have mounted:", sum(map(cluster.is_mounted, victims)))
        say(name, "status:", brief(cluster.status(others[0])))
        for more in [], ["--gone", ",".join(f"node-{index}" for index in victims)]:
            outcome = run(LARKFS, "accept-loss", "--yes", *more, mounts[0], limit=30)
            say(name, "accept-loss --yes", *more, "->", outcome[0], outcome[1][-200:])
            if outcome[0] == 0:
                break
        cluster.wait(lambda: cluster.is_ok(others[0]), 20)
        files = read_back(mounts, sums, 15, len(sums))
        say(name, "files:", files)
        return "right" not in files or "WRONG" in files


try:
    shown = each(lambda it: case(*it), [(4, 2), (12, 3)])
except AssertionError:
    sys.exit(not_set_up())
say("no file can be read:", {"2 of 4": shown[0], "3 of 12": shown[1]})
sys.exit(int(any(shown)))
