"""No fault. Six jobs of one user each open a database of their own in WAL mode, add a row and close it, many times.
Exits 1 if a turn lasts as long as the node waits for the rest of a write that may have been split."""

from common import say
from studio import folder, judge, start_python

STALL_SECONDS = 10
JOB = """
import sqlite3, sys, time
slowest, end = 0, time.monotonic() + 5
while (began := time.monotonic()) < end:
    database = sqlite3.connect(sys.argv[1], isolation_level=None)
    database.executescript("pragma journal_mode=wal; create table if not exists t(x); insert into t values(1)")
    database.close()
    slowest = max(slowest, time.monotonic() - began)
print(slowest)
"""


def case(cluster):
    here = folder(cluster, "farm")[0]
    jobs = [start_python(JOB, f"{number}.db", cwd=here) for number in range(6)]
    slowest = max(float(job.communicate()[0]) for job in jobs)
    say(f"the slowest turn took {slowest:.1f} s")
    return slowest >= STALL_SECONDS


judge(case, 3)
