"""A machine looks at a file, and restarts its node. Another then exchanges that file with a directory.

Exits 1 if the exchange fails or does not end.
"""

import os

from common import judge, say
from mounts import Program, restart

AT_FDCWD, RENAME_EXCHANGE = -100, 2


def case(cluster):
    here, _, there = cluster.mounts
    os.mknod(f"{here}/file"), os.mkdir(f"{here}/directory"), os.stat(f"{there}/file")
    restart(cluster, 2)
    names = f"{AT_FDCWD}, b'{here}/file', {AT_FDCWD}, b'{here}/directory'"
    say("renameat2:", answer := Program()(f"ctypes.CDLL(None).renameat2({names}, {RENAME_EXCHANGE})"))
    return answer != 0 or not os.path.isdir(f"{there}/file") or not os.path.isfile(f"{there}/directory")


judge(case, 3)
