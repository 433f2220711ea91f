"""A show that only its group may enter is imported in parts, one after another. Its shots are then closed, get new
files, and are imported again. With `regrouped`, the show goes to a group that gets no right to it, and the import is
held after its `chown`.

Exits 1 if a stranger can read what he never could in the source.
"""

import glob
import sys
from pathlib import Path

from common import Cluster, say
from copies import keep_ledgers_apart, stopped_at
from history_tools import lark, shell
from mounts import as_user, judge, open_to_users

PARTS = 3
STRANGER = 1666


def case(cluster: Cluster) -> bool:
    (source := cluster.home / "show").mkdir()
    dest = Path(cluster.mounts[0], "show")
    open_to_users(cluster)

    def finds(name: str) -> bool:
        say("a stranger finds", found := as_user(STRANGER, lambda: glob.glob(f"{dest}/*/{name}")))
        return bool(found)

    def opens(name: str) -> bool:
        runs = (lark("import", "--part", f"{it}/{PARTS}", source, dest)[0] for it in range(1, PARTS + 1))
        return any(status != 0 or finds(name) for status in runs)

    shell("chmod 750 .; chown 1001:2001 .; for it in $(seq 12); do mkdir $it; echo secret > $it/script; done", source)
    if "regrouped" in sys.argv:
        assert lark("import", source, dest)[0] == 0
        shell(f"chmod 700 .; chgrp {STRANGER} .", source)
        with stopped_at(cluster, "chown", None, "larkfs", "import", source, dest):
            return finds("script")
    if opens("script"):
        return True
    shell("chmod 755 .; chmod 700 *; for it in *; do head -c 1100000 /dev/zero > $it/ending; done", source)
    return opens("ending")


keep_ledgers_apart()
judge(case, 3)
