"""Three machines store to their own bytes of a page, and two more resize its file above those.

No node may drop stores for a direct read, since there is none. This is a race, which `witnesses.rs` forces.
"""

from common import Cluster, say
from kernel_cases import save
from mounts import Program, judge

FILES, SIZE, SECONDS = 3, 2600, 12
WORK = f"""
import random
def work(machine):
    page, end = mmap.mmap(file, {SIZE}), time.monotonic() + {SECONDS}
    while time.monotonic() < end:
        for _ in range(random.choice([1, 4, 20]) if machine < 3 else 1):
            if machine < 3:
                page[machine * 50 : machine * 50 + 8] = random.randbytes(8)
            else:
                os.ftruncate(file, random.choice([{SIZE}, 2700, 6000]))
            time.sleep(random.choice([0, 0.001, 0.02, 0.05]))
        os.fsync(file)
"""


def case(cluster: Cluster) -> bool:
    jobs = []
    for name in range(FILES):
        save(f"{cluster.mounts[0]}/{name}", bytes(SIZE))
        for machine, mount in enumerate(cluster.mounts):
            jobs.append(job := Program())
            job(f"file = os.open('{mount}/{name}', os.O_RDWR)\n{WORK}")
            job.begin(f"work({machine})")
    say("the jobs end with", {job.end(120) for job in jobs})
    # A host that is busy enough to end a lease can have stores dropped for that reason.
    return any("a direct read has gone" in log.read_text() for log in cluster.home.glob("*.log"))


judge(case, 5)
