"""The nightly `import --delete` finds its source `empty`, or a disk `below` it, which /etc/fstab lists, not mounted.

Exits 1 if it removes the copy, or if it does not when it is told that this is meant.
"""

import sys
from pathlib import Path

from common import Cluster
from copies import keep_ledgers_apart
from history_tools import lark, shell
from mounts import judge


def case(cluster: Cluster) -> bool:
    source, dest = cluster.home / "server", Path(cluster.mounts[0], "shows")
    point = source / "archive" if "below" in sys.argv else source
    point.mkdir(parents=True)
    if "below" in sys.argv:
        shell(f"echo 'disk {point} tmpfs' > fstab; mount --bind fstab /etc/fstab", cluster.home)
    shell(f"mount -t tmpfs disk {point}; echo saved > {point}/scene", cluster.home)
    assert lark("import", "--delete", source, dest)[0] == 0
    shell(f"umount {point}", cluster.home)
    if lark("import", "--delete", source, dest)[0] != 3 or not any(dest.rglob("scene")):
        return True
    return lark("import", "--delete", "--even-if-empty", source, dest)[0] != 0 or any(dest.rglob("scene"))


keep_ledgers_apart()
judge(case, 3)
