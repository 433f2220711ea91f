"""`accept-loss --yes` is run while a machine that has the missing fragments is only switched off. Needs root.

    accepted_while_off.py stores|rot [control] [whole]

docs/operations.md: for such a machine "the verdict stays `unavailable`, until you name them with `--gone`", and `forget` refuses
if files cannot be read without it. One machine of five is off, and two others have lost their stores, or those have rotted.
Nobody is named with `--gone`. The command is interrupted after 8 s, unless `whole` is given. With `control` it has no `--yes`.
Exits 1 if files that come back with the machine were called lost, gave `EIO` or did not keep `forget` from agreeing,
0 if not, and 2 if the case could not be set up.
"""
import sys
from common import *

COUNT, OFF, HARMED = 5, 4, (2, 3)


def rot(store):
    """Flips a bit in each block that looks like a file's random bytes."""
    with open(store, "r+b") as file:
        while block := file.read(4096):
            if len(set(block)) > 250:
                os.pwrite(file.fileno(), bytes([block[2000] ^ 1]), file.tell() - len(block) + 2000)


def case(cluster):
    mount = cluster.mounts[0]
    sums = fill(cluster.mounts[2:], 4, 600 << 10)
    if not cluster.wait(cluster.is_ok):
        return not_set_up()
    cluster.stop(OFF, *HARMED)
    for index in HARMED:
        (rot if sys.argv[1] == "rot" else Path.unlink)(cluster.disk(index) / "data/fragments")
        cluster.start(index)
    if not cluster.wait(lambda: all(map(cluster.is_mounted, HARMED))):
        return not_set_up()
    say("reads before:", before := read_back([mount], sums, 6))
    if "hangs" not in before or not cluster.wait(lambda: "some files cannot be read" in cluster.status()["concerns"], 30):
        return not_set_up()
    say("status before:", brief(cluster.status()))
    say("forget before:", run("larkfs", "forget", f"node-{OFF}", mount))

    confirmation = [] if "control" in sys.argv else ["--yes"]
    say("accept-loss:", run("larkfs", "accept-loss", *confirmation, mount, limit=200 if "whole" in sys.argv else 8)[1][-400:])
    say("status:", brief(cluster.status()))
    called_lost = sum(line.startswith("lost ") for line in run("larkfs", "fsck", mount)[1].splitlines())
    reads, forget = read_back([mount], sums, 6), run("larkfs", "forget", f"node-{OFF}", mount)
    say("fsck calls", called_lost, "files lost; reads:", reads, "; forget:", forget)

    cluster.start(OFF)
    # One patient read, since a busy host can make every short one too late.
    if (after := read_back([mount], sums, 150)) != {"right": len(sums)}:
        say("reads with the machine back:", after)
        return 2 if set(after) <= {"right", "hangs"} else 1
    say("all", len(sums), "files are right with the machine back;", called_lost, "were called lost, and forget gave", forget[0])
    return called_lost > 0 or "Input/output error" in reads or forget[0] == 0


judge(case, COUNT, "--capacity", "128MiB")
