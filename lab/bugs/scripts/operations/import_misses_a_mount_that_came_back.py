"""A volume within the source is unmounted during an import, and mounted again before its end. With `control` it stays.

Exits 1 if the import gives 0, and the copy differs.
"""

import fcntl
import os
import signal
import subprocess
from pathlib import Path

from common import Cluster, say
from copies import differ, keep_ledgers_apart
from history_tools import give_up, shell
from mounts import IS_CONTROL, judge


def case(cluster: Cluster) -> bool:
    source, dest = cluster.home / "server", Path(cluster.mounts[0], "show")
    shell("mkdir -p volume server/shots; echo scene > volume/scene; mount --bind volume server/shots", cluster.home)
    cluster.volumes.append(source / "shots")
    # Files with several names come last. A lease holds the import there, as hours of copying would.
    shell("echo last > last; ln last twin", source)
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    fcntl.fcntl(last := os.open(source / "last", os.O_RDWR), fcntl.F_SETLEASE, fcntl.F_WRLCK)
    # The import sleeps for 20 ms after its first walk, and that is drawn out.
    command = subprocess.Popen(
        ["strace", "-f", f"-o{cluster.home}/trace", "-etrace=clock_nanosleep", "-einject=all:delay_exit=2s:when=1"]
        + ["larkfs", "import", "--delete", source, dest]
    )
    trace = cluster.home / "trace"
    cluster.wait(lambda: trace.exists() and "20000000" in trace.read_text(), 20) or give_up("no first walk")
    IS_CONTROL or shell("umount shots", source)
    cluster.wait(lambda: fcntl.fcntl(last, fcntl.F_GETLEASE) != fcntl.F_WRLCK, 20) or give_up("no copying")
    IS_CONTROL or shell("mount --bind ../volume shots", source)
    os.close(last)
    say("the import gives", status := command.wait())
    return status == 0 and differ(source, dest)


keep_ledgers_apart()
judge(case, 3)
