"""A scene, a symbolic link and a FIFO are published by hard links after the snapshot, and then given to another owner.
Root restores the directory of the work, and not that of the published names.

Exits 1 unless the work is as it was in the snapshot, and the published names are as they were before the restore.
"""

from common import Cluster
from history_tools import lark, shell, take, verdict
from mounts import judge

LOOK = "stat -c '%N %F %a %u %s %y' {0}/*; cat {0}/scene"


def case(cluster: Cluster) -> bool:
    here, there, _ = cluster.mounts
    shell("mkdir work; cd work; echo one > scene; ln -s scene link; mkfifo pipe; chown -h 1001 *", here)
    work = shell(LOOK.format("work"), here)
    take(here, "before")
    shell("cp -al work published; chown -h 1002 published/*; chmod 440 published/scene", here)
    published = shell(LOOK.format("published"), here)

    status, _ = lark("restore", f"{here}/work", "--from", "before")
    found = status, shell(LOOK.format("work"), there), shell(LOOK.format("published"), there)
    return verdict(found != (0, work, published), f"{found}", "the newer names are as they were")


judge(case, 3, "--capacity", "100MiB")
