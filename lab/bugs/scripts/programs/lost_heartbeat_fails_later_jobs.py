"""A launcher keeps its pid file locked, and writes a heartbeat there (saved, with `control`). Its node crashes.
Exits 1 if a job that it starts afterwards, which has no descriptor of that file, cannot save a frame and log that.
With `older` the job overwrites a frame from before the crash."""

import sys
from pathlib import Path

from databases import end, start_again
from mounts import IS_CONTROL, Program, judge


def case(cluster):
    here, launcher = cluster.mounts[0], Program()
    Path(here, "log").write_text("started\n")
    "older" in sys.argv and Path(here, "frame").write_text("draft")
    launcher(f"import subprocess; pid = os.open('{here}/pid', os.O_WRONLY | os.O_CREAT)")
    assert launcher("fcntl.flock(pid, fcntl.LOCK_EX), os.pwrite(pid, b'beat', 0)") == (None, 4), "no heartbeat"
    IS_CONTROL and launcher("os.fsync(pid)")
    cluster.processes[0].kill()
    start_again(cluster, 0)
    job = "echo pixels > frame && mv frame final && chmod 444 final && echo done >> log"
    status = launcher(f"subprocess.call({job!r}, shell=True, cwd={here!r})")
    end(launcher)
    print("the job ended with", status)
    return status != 0


judge(case, 3)
