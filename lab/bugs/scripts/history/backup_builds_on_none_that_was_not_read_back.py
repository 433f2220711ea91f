"""A backup has a state as release 0.3.0 wrote it, and a file that its disk has left empty.

Exits 1 if a later generation has that file, linked or recycled.
"""

from pathlib import Path

from common import Cluster
from copies import differ
from history_tools import lark, shell
from mounts import judge


def case(cluster: Cluster) -> bool:
    mount, dest = Path(cluster.mounts[0]), cluster.home / "backups"
    (mount / "scene").write_text("saved")
    for _ in range(2):
        assert lark("backup", "--keep", 2, dest, mount)[0] == 0
    shell("sed -i s/checked_epoch/epoch/g .larkfs/state.json; : > latest/scene", dest)
    return any(lark("backup", "--keep", 2, dest, mount)[0] != 0 or differ(mount, dest / "latest") for _ in range(3))


judge(case, 3)
