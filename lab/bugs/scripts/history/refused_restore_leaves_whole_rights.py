"""A user has moved to another team, and so have her directory and her scene. She restores from before that.
She may not put back the old group, or with `attribute` an attribute that only root can set.

Exits 1 unless the status is 2, and the rights are today's, or with `attribute` the old ones.
"""

import os
import sys
from pathlib import Path

from common import Cluster
from history_tools import judge_openly, lark, shell, take, verdict

OWNER, OLD_TEAM, NEW_TEAM = 1001, 2001, 2002


def case(cluster: Cluster) -> bool:
    home, has_attribute = Path(cluster.mounts[0], "home"), "attribute" in sys.argv
    paths = [home / "shot", home / "scene"]

    def rights() -> list[tuple[int, str]]:
        return [(it.st_gid, oct(it.st_mode)) for it in map(os.stat, paths)]

    home.mkdir()
    shell(f"mkdir -m755 shot; echo a >scene; chmod 644 scene; chown -R {OWNER}:{OLD_TEAM} .", home)
    for path in paths * has_attribute:
        os.setxattr(path, "security.label", b"draft")
    old = rights()
    take(cluster.mounts[0], "monday")
    shell(f"chgrp {NEW_TEAM} shot scene; chmod 770 shot; chmod 660 scene", home)
    for path in paths * has_attribute:
        os.removexattr(path, "security.label")
    expected = old if has_attribute else rights()

    status, _ = lark("restore", home, "--from", "monday", user=OWNER, groups=[NEW_TEAM] + [OLD_TEAM] * has_attribute)
    is_right = (status, rights()) == (2, expected)
    return verdict(not is_right, f"status {status}, and {rights()} for {expected}", "the rights are of one version")


judge_openly(case, 3, "--capacity", "100MiB")
