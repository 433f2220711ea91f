"""A tree is within its quota before and after a restore, which stands still if it has saved a copy.
A colleague must be able to save there meanwhile, and the restore must end. The control has a larger quota."""

import errno
import subprocess
from pathlib import Path

from common import judge, run
from history_tools import IS_CONTROL, checksum, lark, save, take, verdict


def is_refused(path):
    try:
        path.write_text("note")
    except OSError as error:
        assert error.errno == errno.EDQUOT
        return True
    return False


def case(cluster):
    here, there = (Path(it, "show") for it in cluster.mounts[:2])
    here.mkdir()
    good = save(here / "scene", 6)
    lark("quota", "set", here, "20MiB" if IS_CONTROL else "8MiB"), take(cluster.mounts[0], "good")
    run("truncate", "-s+4", here / "scene")
    stall = ["strace", "-o/dev/null", "-etrace=fsync", "-einject=fsync:delay_exit=300s"]
    restore = subprocess.Popen([*stall, "larkfs", "restore", here, "--from", "good"])
    cluster.wait(lambda: is_refused(there / "note") or restore.poll() is not None, 60)
    is_back = restore.poll() == 0 and checksum(there / "scene") == good
    restore.kill()
    is_bug = is_refused(there / "note") or not is_back
    return verdict(is_bug, "the restore's copy has used up the quota", "the colleague could save")


judge(case, 3, "--capacity", "256MiB")
