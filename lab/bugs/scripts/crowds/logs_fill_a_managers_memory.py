"""N691: 32 machines append to the same 40 logs. It shows if a node outgrows the memory that the manual allows it."""

from common import say
from load import ALLOWED_MIB, Crowd, append_line, judge, peak_mib, require, shared_directory

MACHINES, LOGS = 32, 40


def case(cluster):
    def peak():
        return max(map(peak_mib, cluster.processes.values()))

    before = peak()
    crowd = Crowd(append_line, [f"{home}/{log}" for home in shared_directory(cluster, "logs") for log in range(LOGS)])
    shows = cluster.wait(lambda: peak() > ALLOWED_MIB, 40)
    calls, _ = crowd.end(0)
    require(shows or calls, "no append has ended")
    say(f"{len(calls)} appends; the largest node went from {before} to {peak()} MiB, of {ALLOWED_MIB}")
    return shows


judge(case, MACHINES, "--capacity", "256MiB")
