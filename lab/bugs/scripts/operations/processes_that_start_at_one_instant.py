"""Two processes read the same time since the boot as they start. They are backups, whose random numbers are easy to
see.

Exits 1 if they draw the same, so that one takes the other's snapshot for its own, and drops it.
"""

from common import Cluster, run
from history_tools import snapshots
from mounts import judge

STOPPED_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_MONOTONIC) *time = (struct timespec){1, 0};
    return status;
}
"""


def case(cluster: Cluster) -> bool:
    mount, library = cluster.mounts[0], cluster.home / "clock.so"
    assert run("cc", "-shared", "-fPIC", "-xc", "-", "-o", library, input=STOPPED_CLOCK)[0] == 0
    statuses = [run("env", f"LD_PRELOAD={library}", "larkfs", "backup", cluster.home / it, mount)[0] for it in "ab"]
    return statuses != [0, 0] or len({it["name"] for it in snapshots(mount) if it["name"].startswith("backup")}) != 2


judge(case, 3)
