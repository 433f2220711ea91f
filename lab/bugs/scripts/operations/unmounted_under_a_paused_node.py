"""Root unmounts the file system while its node is paused, and a job saves there.

Exits 1 if that save succeeds, since it has then gone to the local disk.
"""

import ctypes
import os
import signal

from common import Cluster, run
from history_tools import give_up, verdict
from mounts import judge

MNT_DETACH = 2


def case(cluster: Cluster) -> bool:
    place, node = cluster.mounts[2], cluster.processes[2]
    node.send_signal(signal.SIGSTOP)
    os.waitpid(node.pid, os.WUNTRACED)
    # The command would first ask the paused node about its root.
    if ctypes.CDLL(None).umount2(os.fsencode(place), MNT_DETACH) != 0:
        give_up("it cannot be unmounted")
    is_bare = run("touch", f"{place}/stray")[0] == 0
    node.send_signal(signal.SIGCONT)
    node.wait()
    return verdict(is_bare, "the mount point is bare", "the save has failed")


judge(case, 3, "--capacity", "100MiB")
