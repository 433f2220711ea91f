"""The destination fails to keep one file. With `close`, only that call says so, as on NFS. With `crash`, it is a
second cluster, whose node dies with the file unsaved. With `owner`, it ignores that file's `chown`. With `time`, it
knows no such year.

Exits 1 if a backup gives 0 although it has failed, or if the next one does not mend it.
"""

import os
import sys
from pathlib import Path

from common import Cluster, run, say
from copies import differ, disk, stopped_at
from history_tools import lark, shell
from mounts import judge


def crash(cluster: Cluster, mount: Path, staged: str) -> bool:
    with Cluster("larkfs", cluster.home / "second", 3, "--capacity", "256MiB") as second:
        second.up()
        dest, latest = Path(second.mounts[0], "backups"), Path(second.mounts[1], "backups/latest")
        with stopped_at(cluster, "statx", dest / staged, "larkfs", "backup", dest, mount) as backup:
            second.processes[0].kill(), second.processes[0].wait(), second.start(0)
        say("the backup gives", backup.returncode)
        if backup.returncode == 0 and differ(mount, latest):
            return True
        return lark("backup", dest, mount)[0] != 0 or differ(mount, latest)


def case(cluster: Cluster) -> bool:
    mount = Path(cluster.mounts[0])
    shell("head -c 100000 /dev/urandom > scene; chown 1001:2001 scene", mount)
    staged = f".larkfs/staging/{(mount / 'scene').stat().st_ino:#x}"
    if "crash" in sys.argv:
        return crash(cluster, mount, staged)
    dest = disk(cluster, "drive", "ext4") / "backups"
    if "time" in sys.argv:
        shell("touch -d 1601-01-01 scene", mount)
        statuses = [lark("backup", dest, mount)[0] for _ in range(2)]
        if statuses != [2, 2] or (dest / "latest/scene").read_bytes() != (mount / "scene").read_bytes():
            return True
        os.utime(mount / "scene")
    else:
        # The trial of the destination makes the first `chown`.
        fault = [f"-P{dest / staged}", "-einject=close:error=EIO:when=1"]
        fault = fault if "close" in sys.argv else ["-einject=chown:retval=0:when=2"]
        say(failed := run("strace", "-o/dev/null", *fault, "larkfs", "backup", dest, mount))
        if failed[0] != 2 or "/scene" not in failed[1]:
            return True
    return lark("backup", dest, mount)[0] != 0 or differ(mount, dest / "latest")


judge(case, 3)
