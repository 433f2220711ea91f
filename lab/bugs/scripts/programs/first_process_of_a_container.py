"""A program is the first process of its namespace, as in a container, so Linux discards the signals for which it has no handler.
It works in a directory of the mount, and keeps calling `getcwd`. Its node is paused, so the guard holds it in that call. It is then sent `SIGHUP`.

    [control]    no signal is sent

Exits 1 if `getcwd` has failed, 0 if not.
"""
import os, signal, subprocess, sys, time
from pathlib import Path
from common import judge, not_set_up, say

JOB = """
import os, select, sys
print(flush=True)
try:
    while not select.select([sys.stdin], [], [], 0.01)[0]:
        os.getcwd()
except OSError as error:
    print(error.strerror)
"""


def case(cluster):
    shot, node = f"{cluster.mounts[2]}/shot", cluster.processes[2]
    os.mkdir(shot)
    outer = subprocess.Popen(["unshare", "--pid", "--kill-child", sys.executable, "-c", JOB],
                             cwd=shot, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if not outer.stdout.readline():
        return not_set_up()
    job = int(Path(f"/proc/{outer.pid}/task/{outer.pid}/children").read_text())
    node.send_signal(signal.SIGSTOP)
    time.sleep(4)
    if "control" not in sys.argv and outer.poll() is None:
        os.kill(job, signal.SIGHUP)
    time.sleep(2)
    node.send_signal(signal.SIGCONT)
    error = outer.communicate()[0].strip()
    say(f"getcwd gave: {error}" if error else "getcwd never failed")
    return bool(error)


judge(case, 3)
