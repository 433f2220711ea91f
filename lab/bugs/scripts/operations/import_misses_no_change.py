"""Frames of one size and time are imported from a server whose clock is an hour behind. Then two directories are
`swapped`, or a frame is `rewritten` with its time put back, or that is done to its `copy`, or it is `unseen` since
Linux has its attributes. With `ahead`, the server's clock is an hour ahead, and a frame is saved during the import,
after it has been copied.

Exits 1 if an import gives 0, and the copy differs.
"""

import sys
from pathlib import Path

from common import Cluster, run, say
from copies import differ, keep_ledgers_apart, shifted_clock, stopped_at, view
from history_tools import shell
from mounts import judge

WAY = sys.argv[1]
REWRITE = "echo X > left/frame; touch -r right/frame left/frame"


def case(cluster: Cluster) -> bool:
    (source := cluster.home / "server").mkdir()
    dest = Path(cluster.mounts[0], "show")
    shell("mkdir left right; echo R > left/frame; echo L > right/frame; touch -d @1790000000 */frame", source)
    # Files with several names come last.
    shell("echo last > last; ln last twin", source)
    shown = view(cluster, source, "-oattr_timeout=600,entry_timeout=600") if WAY == "unseen" else source
    mirror = [*shifted_clock(cluster, -3600 if WAY == "ahead" else 3600), "larkfs", "import", "--delete", shown, dest]
    if WAY == "ahead":
        with stopped_at(cluster, "read", source / "last", *mirror) as first:
            assert (dest / "left/frame").exists()
            (source / "left/frame").write_text("a day's work")
        status = first.returncode
    else:
        assert run(*mirror)[0] == 0
        change = "mv left spare; mv right left; mv spare right" if WAY == "swapped" else REWRITE
        shell(change, dest if WAY == "copy" else source)
        status = run(*mirror)[0]
    say("the import gives", status)
    return status != 0 and run(*mirror)[0] != 0 or differ(source, dest)


keep_ledgers_apart()
judge(case, 3)
