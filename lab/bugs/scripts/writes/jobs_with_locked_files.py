"""No fault. Two jobs of one user each lock a file of their own, and write here and there in it, in turn.
Exits 1 if their machine makes a commit for most of those writes."""

from common import say
from mounts import Program, judge

WRITES = 100


def case(cluster):
    jobs = [Program(), Program()]
    for number, job in enumerate(jobs):
        job(f"file = os.open('{cluster.mounts[0]}/cache{number}', os.O_RDWR | os.O_CREAT)")
        assert job("fcntl.flock(file, fcntl.LOCK_EX)") is None, "a job has no lock"
    before = cluster.meters(0).get("client_commits_total", 0)
    for page in reversed(range(WRITES)):
        for job in jobs:
            assert job(f"os.pwrite(file, bytes(4096), 4096 * {page})") == 4096, "a write has failed"
    commits = cluster.meters(0).get("client_commits_total", 0) - before
    say(f"{2 * WRITES} writes took {commits:.0f} commits")
    return commits > WRITES


judge(case, 3)
