"""A show is imported from `ext4`, `xfs`, `btrfs` or a second `cluster`, changed and backed up there for more nights
than a generation lasts, and imported from the backup. With `planted`, the cluster has an old ACL as release 0.3.0
imported it from XFS.

Exits 1 if a command does not give 0, or a copy differs. A further argument is the number of generations.
"""

import os
import sys
from pathlib import Path

from common import Cluster
from copies import differ, disk, keep_ledgers_apart
from history_tools import lark, shell
from mounts import judge

KIND = sys.argv[1]
KEPT = next((int(it) for it in sys.argv if it.isdigit()), 2)
SHOW = """
    mkdir -m700 shot; setfacl -m u:1002:rwx,d:u:1002:rwx shot; chown 1001:2001 shot
    echo secret > contract; chmod 600 contract; setfacl -m u:1002:rw contract; setfattr -n user.take -v 7 contract
    head -c 1500000 /dev/urandom > shot/plate; ln shot/plate published; chmod 2750 published; ln -s shot/plate link
    mkfifo pipe; truncate -s 3M sparse; echo end >> sparse; setfattr -hn trusted.origin -v old link
"""


def is_wrong_on(cluster: Cluster, server: Path) -> bool:
    source, mount, latest = server / "old", Path(cluster.mounts[0]), server / "backups/latest"
    source.mkdir()
    shell(("chattr +c .;" if KIND == "btrfs" else "") + SHOW, source)
    if lark("import", "--verify", source, mount / "show")[0] != 0 or differ(source, Path(cluster.mounts[1], "show")):
        return True
    if "planted" in sys.argv:
        os.setxattr(
            mount / "show/contract", "trusted.SGI_ACL_FILE", os.getxattr(source / "contract", "trusted.SGI_ACL_FILE")
        )
    for night in range(KEPT + 2):
        shell(f"echo scene > shot/{night}; setfacl -x u:{1002 + night} -m u:{1003 + night}:rw contract", mount / "show")
        verify = ["--verify"] * (night == KEPT + 1)
        if lark("backup", "--keep", KEPT, *verify, latest.parent, mount)[0] != 0 or differ(mount, latest):
            return True
    return lark("import", latest / "show", mount / "back")[0] != 0 or differ(mount / "show", mount / "back")


def case(cluster: Cluster) -> bool:
    if KIND != "cluster":
        return is_wrong_on(cluster, disk(cluster, "server", KIND))
    with Cluster("larkfs", cluster.home / "second", 3, "--capacity", "256MiB") as second:
        second.up()
        return is_wrong_on(cluster, Path(second.mounts[0]))


keep_ledgers_apart()
judge(case, 3)
