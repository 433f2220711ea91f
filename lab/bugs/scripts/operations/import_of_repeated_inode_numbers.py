"""A server shows two subvolumes of btrfs as one file system, as NFS does. Each has a file with two names, and the
same number.

Exits 1 unless the import keeps them apart.
"""

from pathlib import Path

from common import Cluster
from copies import differ, disk, keep_ledgers_apart, view
from history_tools import lark, shell
from mounts import judge


def case(cluster: Cluster) -> bool:
    source, dest = disk(cluster, "server", "btrfs"), Path(cluster.mounts[0], "shows")
    shell(
        "for it in one other; do btrfs subvolume create $it; echo $it > $it/scene; ln $it/scene $it/final; done", source
    )
    shown = view(cluster, source)
    assert len({(it.stat().st_dev, it.stat().st_ino) for it in shown.glob("*/*")}) == 1
    return lark("import", "--verify", shown, dest)[0] != 0 or differ(source, dest)


keep_ledgers_apart()
judge(case, 3)
