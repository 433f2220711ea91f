"""A node loses two locks in a pause. Its programs that only wait for them must get them in turn, and no error.

One lock file is empty, and is opened with `O_TRUNC` by a shell that comes after the loss. The other has contents.
With `log`, a program that has a lock file open, and has never held its lock, must be able to write another file.
"""
import signal, subprocess, sys, time
from pathlib import Path
from common import judge, not_set_up, run, say

HOLD = "import fcntl, sys; files = [open(it) for it in sys.argv[1:]]; [fcntl.flock(it, 2) for it in files]; print(flush=True); input()"
# Its first attempt shows that the node has heard of it.
WAIT = 'exec 9<>"$0"; flock -n 9; echo; flock 9'


def case(cluster):
    here, there = Path(cluster.mounts[4]), Path(cluster.mounts[0])
    (there / "empty").write_text(""), (there / "full").write_text("a number")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    holder = subprocess.Popen([sys.executable, "-c", HOLD, here / "empty", here / "full"], **pipes)
    assert holder.stdout.readline()
    waiters = [subprocess.Popen(["bash", "-c", WAIT, here / name], **pipes) for name in ("empty", "full")]
    assert all(it.stdout.readline() for it in waiters)
    cluster.processes[4].send_signal(signal.SIGSTOP)
    assert all(run("flock", there / name, "true")[0] == 0 for name in ("empty", "full"))
    cluster.processes[4].send_signal(signal.SIGCONT)
    if not cluster.wait(lambda: cluster.meters(4).get("client_locks_lost_total") == 2, 30):
        return not_set_up()
    if "log" in sys.argv:
        status, output = run("bash", "-c", 'exec 9<"$0"; echo waiting > "$1"', here / "full", here / "log")
        say(f"a waiter's log: status {status}, {output}")
        holder.communicate(b"\n"), [it.wait(60) for it in waiters]
        return status != 0
    waiters.append(subprocess.Popen(["bash", "-c", '( echo; flock 9 ) 9>"$0"', here / "empty"], **pipes))
    waiters[-1].stdout.readline()
    time.sleep(1)
    early = [it.poll() for it in waiters]
    holder.communicate(b"\n")
    late = [it.wait(60) for it in waiters]
    say(f"the waiters' statuses beside the holder: {early}; after it: {late}")
    return early != [None] * 3 or late != [0] * 3


judge(case, 5, "--capacity", "128MiB")
