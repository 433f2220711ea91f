"""Jobs store to mappings of files of their own, and sync them. Meanwhile unrelated programs on their machine are
killed. No node fails, and nobody uses direct I/O. No store may be dropped. `control` lets those programs end."""
import os
import random
import time

from common import say
from kernel_cases import PAGE, Map, contents, in_child, save
from mounts import attempt, judge
from strangers import keep_killing_strangers

SIZE, SECONDS, JOBS = 32 * PAGE, 8, 4


def job(here, there, failed):
    save(here, expected := bytearray(SIZE))
    pages, end = Map(os.open(here, os.O_RDWR), SIZE), time.time() + SECONDS
    while time.time() < end and not failed.exists():
        for _ in range(10):
            at, data = random.randrange(SIZE - 8), random.randbytes(8)
            pages.store(at, data)
            expected[at : at + 8] = data
        if error := attempt(pages.sync):
            say("msync gives", error, "and the file has", "all" if contents(there, 0, SIZE) == expected else "not all")
            failed.touch()


def case(cluster):
    (here, there, _), failed = cluster.mounts, cluster.home / "failed"
    jobs = [in_child(lambda it=it: job(f"{here}/{it}", f"{there}/{it}", failed)) for it in range(JOBS)]
    keep_killing_strangers(here, 0.03)
    signals = [it for it in (os.waitpid(it, 0)[1] & 127 for it in jobs) if it]
    say("signals:", signals, "purges:", cluster.meters(0).get("mount_purges_total", 0))
    say("false alarms of direct input:", (cluster.home / "0.log").read_text().count("a direct read has gone"))
    return failed.exists() or bool(signals)


judge(case, 3)
