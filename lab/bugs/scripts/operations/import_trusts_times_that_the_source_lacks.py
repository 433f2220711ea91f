"""The source keeps no change times: it shows modification times in their place, to the nanosecond (`fine`), or in whole
seconds on a volume below a directory of an ordinary disk (`nested`). A frame is rewritten, and its time put back.
With `control`, the source is the whole of such a volume with whole seconds.

Exits 1 if the next import gives 0, and the copy differs.
"""

import sys
from pathlib import Path

from common import Cluster, run, say
from copies import differ, keep_ledgers_apart
from history_tools import shell
from mounts import IS_CONTROL, judge

TIME = "1790000000" if IS_CONTROL or "nested" in sys.argv else "1790000000.123456789"


def case(cluster: Cluster) -> bool:
    home, dest = cluster.home, Path(cluster.mounts[0], "show")
    shell(f"mkdir -p server servers/one; echo old > server/frame; touch -d @{TIME} server/frame server", home)
    shell("bindfs --ctime-from-mtime -oattr_timeout=0 server servers/one", home)
    cluster.volumes.append(home / "servers/one")
    source = home / ("servers" if "nested" in sys.argv and not IS_CONTROL else "servers/one")
    assert run("larkfs", "import", source, dest)[0] == 0
    shell(f"echo new > server/frame; touch -d @{TIME} server/frame", home)
    say("the import gives", said := run("larkfs", "import", source, dest))
    return said[0] == 0 and differ(source, dest)


keep_ledgers_apart()
judge(case, 3)
