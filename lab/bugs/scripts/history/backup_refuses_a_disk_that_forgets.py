"""The destination ignores `owners`, as NTFS does, takes names that differ in `case` for one, or has no POSIX `ACLs`,
as NFSv4.

Exits 1 unless the backup is refused for that reason, with nothing copied.
"""

import sys

from common import Cluster
from copies import disk, view
from history_tools import lark, shell, snapshots
from mounts import judge

LACK = sys.argv[1]


def case(cluster: Cluster) -> bool:
    mount = cluster.mounts[0]
    if LACK == "ACLs":
        drive = view(cluster, disk(cluster, "drive", "ext4"), "--xattr-none")
    else:
        drive = disk(cluster, "drive", "ntfs", "lowntfs-3g -oignore_case" if LACK == "case" else "ntfs-3g")
    shell("echo secret > salaries; echo other > Salaries; chown 1001:2001 salaries; chmod 600 salaries", mount)
    status, output = lark("backup", drive / "backups", mount)
    has_begun = any(it["name"].startswith("backup") for it in snapshots(mount)) or any(drive.rglob("salaries"))
    return status != 3 or LACK.rstrip("s") not in output.partition("its file system")[2] or has_begun


judge(case, 3)
