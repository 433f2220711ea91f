"""A launcher keeps its pid file locked, and a crash of its node drops its heartbeat there. Afterwards another machine
makes a job's file, and a child of the launcher renames it. With `restart` its own machine makes the file, and its node
is then restarted cleanly. With `control` its own machine makes the file.

Exits 1 if the rename fails, although the file is too new to be a journal.
"""

import sys
from pathlib import Path

from databases import end, start_again
from mounts import IS_CONTROL, Program, judge, restart


def case(cluster):
    here, launcher = cluster.mounts[0], Program()
    launcher(f"import subprocess; pid = os.open('{here}/pid', os.O_WRONLY | os.O_CREAT)")
    assert launcher("fcntl.flock(pid, fcntl.LOCK_EX), os.pwrite(pid, b'beat', 0)") == (None, 4), "no heartbeat"
    cluster.processes[0].kill()
    start_again(cluster, 0)
    assert launcher("os.fsync(pid)") == "EIO", "the heartbeat was saved"
    Path(cluster.mounts[0 if IS_CONTROL or "restart" in sys.argv else 1], "job").write_text("render")
    if "restart" in sys.argv:
        restart(cluster, 0)
    status = launcher(f"subprocess.call(['mv', '{here}/job', '{here}/taken'])")
    end(launcher)
    print("the rename ended with", status)
    return status != 0


judge(case, 3)
