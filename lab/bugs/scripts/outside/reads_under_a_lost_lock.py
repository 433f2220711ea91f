"""A program reads two files under a lock on a third. Between the reads its node is paused, and another machine takes the lock and changes both.

Exits 1 if the reader gets one old file and one new one with no error, 0 if not, 2 if the case could not be set up.
"""
import signal, subprocess
from pathlib import Path
from common import judge, not_set_up, run, say

READ = "cat a && read go && cat b"


def case(c):
    def write(node, value):
        return run("flock", "lock", "sh", "-c", f"echo {value} > a && echo {value} > b", cwd=c.mounts[node])[0] == 0

    if not write(0, "old"):
        return not_set_up()
    reader = subprocess.Popen(["flock", "--shared", "lock", "sh", "-c", READ], cwd=c.mounts[4], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if reader.stdout.readline() != "old\n":
        return not_set_up()
    c.processes[4].send_signal(signal.SIGSTOP)
    is_written = write(0, "new")
    c.processes[4].send_signal(signal.SIGCONT)
    if not is_written or not c.wait(lambda: "a lock was lost" in Path(c.home, "4.log").read_text(), 60):
        return not_set_up()
    second = reader.communicate("\n")[0].strip()
    say(f"the reader got 'old' and then {second!r}, and its status was {reader.returncode}")
    return second == "new"


judge(case, 5, "--capacity", "256MiB")
