"""N661: with no fault, a job exits with 1,500 locked files that it has opened with `O_RDWR` and read.

With `many` it has 12,000, which it has only locked. It shows if another user's save waits for 5 s, or the node loses a
lease or outgrows its memory. With `control` the job takes no locks.
"""

import os
import sys

from common import say
from load import ALLOWED_MIB, Bystander, import_files, judge, leases_lost, opener, peak_mib
from mounts import IS_CONTROL

MANY = "many" in sys.argv


def case(cluster):
    names = import_files(cluster, "caches", 12_000 if MANY else 1500)
    bystander = Bystander(cluster, 4)
    job = opener(cluster.mounts[4], names, os.O_RDONLY if MANY else os.O_RDWR, reads=not MANY, locks=not IS_CONTROL)
    bystander.reset()
    job.begin("os._exit(0)")

    def harm():
        return bystander.longest_wait(), leases_lost(cluster, 4), peak_mib(cluster.processes[4])

    shows = cluster.wait(lambda: any(it > most for it, most in zip(harm(), (5, 0, ALLOWED_MIB), strict=True)), 30)
    say("another user has waited {} s; leases lost: {}; the node has taken {} MiB".format(*harm()))
    return shows


judge(case, 5)
