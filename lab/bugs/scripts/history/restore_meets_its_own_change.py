"""After a snapshot, a file gets another mode, and others are replaced by links to it, as by a tool for duplicates.

Exits 1 unless one restore brings them all back.
"""

from pathlib import Path

from common import Cluster
from history_tools import lark, shell, take
from mounts import judge

LOOK = "stat -c '%n %a %h' */f; cat */f"


def case(cluster: Cluster) -> bool:
    (shot := Path(cluster.mounts[0], "shot")).mkdir()
    before = shell(f"for it in a b c; do mkdir $it; echo $it > $it/f; done; {LOOK}", shot)
    take(cluster.mounts[0], "before")

    shell("chmod 444 a/f; ln -f a/f b; ln -f a/f c", shot)
    lark("restore", shot, "--from", "before")
    return shell(LOOK, shot) != before


judge(case, 3)
