"""The source is a directory within the destination, reached by a bind mount. With `control`, it is named directly.

Exits 1 if `import --delete` is not refused, and removes the source's files.
"""

from pathlib import Path

from common import Cluster, run, say
from copies import keep_ledgers_apart
from history_tools import shell
from mounts import IS_CONTROL, judge


def case(cluster: Cluster) -> bool:
    dest, alias = Path(cluster.mounts[0], "show"), cluster.home / "incoming"
    shell(f"mkdir -p {dest}/new {alias}; echo scene > {dest}/new/scene; mount --bind {dest}/new {alias}", "/")
    cluster.volumes.append(alias)
    say(run("larkfs", "import", "--delete", dest / "new" if IS_CONTROL else alias, dest))
    say("the cluster has", left := [*Path(cluster.mounts[1]).rglob("scene")])
    return not left


keep_ledgers_apart()
judge(case, 3)
