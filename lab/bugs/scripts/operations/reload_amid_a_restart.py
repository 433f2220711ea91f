"""The key is reloaded just after `larkfs restart` has replaced the node's program.

Exits 1 if that ends the node, or if it heeds no later reload.
"""

import shutil
import signal

from common import Cluster
from history_tools import lark
from mounts import judge

PROGRAM = shutil.which("larkfs")


def case(cluster: Cluster) -> bool:
    (installed := cluster.home / "larkfs").symlink_to(PROGRAM)
    cluster.stop(2)
    cluster.binary = installed
    cluster.start(2)
    cluster.binary = PROGRAM
    assert cluster.wait(lambda: cluster.is_mounted(2) and cluster.is_ok(2))
    installed.unlink()
    installed.write_text(
        f'#!/bin/sh\ncase "$*" in *--could-replace*) ;; *) kill -HUP $$ ;; esac\nexec {PROGRAM} "$@"\n'
    )
    installed.chmod(0o755)
    if lark("restart", "--out-of-turn", cluster.mounts[2], limit=30)[0] != 0:
        return True
    cluster.processes[2].send_signal(signal.SIGHUP)
    return not cluster.wait(lambda: "read the key file again" in (cluster.home / "2.log").read_text(), 30)


judge(case, 3)
