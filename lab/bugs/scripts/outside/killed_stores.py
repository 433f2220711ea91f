"""Jobs store to mappings just before their node is paused, and are killed during that pause. Another node saves their files afresh, and the first returns.

The dead jobs' stores must not land on those saves, as their writes do not.
Exits 1 if they land, 0 if they have not in three pauses, 2 if the case could not be set up.
"""
import mmap, os, random, signal, time
from pathlib import Path
from common import judge, say

JOBS, NEW = 30, b"n" * 70_000


def start(path, when):
    if not (pid := os.fork()):
        try:
            fd = os.open(path, os.O_RDWR)
            time.sleep(max(0, when - time.time()))
            (pages := mmap.mmap(fd, 65536)).write(b"x" * 60_000)
            time.sleep(60)
        finally:
            os._exit(1)
    return pid


def case(c):
    for turn in range(3):
        files, pause = [Path(c.mounts[1], f"{turn}.{job}") for job in range(JOBS)], time.time() + 2
        for file in files:
            file.write_bytes(b"o" * len(NEW))
        leads = [random.choice([0.002, 0.01, 0.05, 0.5]) * random.random() for _ in files]
        jobs = [start(f"{c.mounts[0]}/{file.name}", pause - lead) for file, lead in zip(files, leads)]
        time.sleep(max(0, pause - time.time()))
        c.processes[0].send_signal(signal.SIGSTOP)
        try:
            time.sleep(3)
            for job in jobs:
                os.kill(job, signal.SIGKILL)
            time.sleep(3)
            for file in files:
                file.write_bytes(NEW)
        finally:
            c.processes[0].send_signal(signal.SIGCONT)
        for job in jobs:
            os.waitpid(job, 0)
        assert c.wait(c.is_ok)
        time.sleep(3)
        harmed = [file for file in files if file.read_bytes() != NEW]
        say(f"pause {turn + 1}: {len(harmed)} of {JOBS} later saves have a dead job's bytes")
        if harmed:
            return True
    return False


judge(case, 5, "--capacity", "128MiB")
