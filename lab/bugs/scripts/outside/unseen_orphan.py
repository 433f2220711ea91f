"""A node may not look into its programs. One of them takes a `flock` and leaves it to an orphan. The node is then paused, or restarted twice.

Another machine takes the lock and saves. The orphan's write must not land on that save, and other programs, old or new, must not be refused.
Once the orphan has ended, the lock must be free and new programs must be able to write.
With `sent`, the descriptor goes over a socket to an older program instead, and it is that which writes.
With `reaper`, the orphan goes to a process of another session that has asked for orphans, as on a desktop.
unseen_orphan.py pause|restart [sent] [reaper]. Exits 1 if any of that is not so, 0 if it is, 2 if the case could not be set up.
"""
import contextlib, ctypes, fcntl, signal, socket, subprocess, sys
from pathlib import Path
from common import judge, run, say
from users import STRANGER, become, run_as

PR_SET_CHILD_SUBREAPER = 36
HOLDER = """
import fcntl, os, socket, sys, users
users.become(users.HOLDER)
fcntl.flock(lock := os.open(sys.argv[1] + ".lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
if "sent" in sys.argv:
    socket.send_fds(socket.socket(fileno=int(sys.argv[2])), [b"."], [lock]), print(flush=True), os._exit(0)
if os.fork():
    os._exit(0)
print(flush=True), input()
os.write(fd := os.open(sys.argv[1], os.O_WRONLY), b"old"), os.fsync(fd)
"""


def restart(c):
    c.stop(0), c.contest_locks(), c.start(0, options=["--risk-wrong-answers"])
    assert c.wait(lambda: c.is_mounted(0))


def case(c):
    c.binary = c.home / "unprivileged"
    c.binary.write_text('#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace,-dac_read_search larkfs "$@"\n')
    c.binary.chmod(0o755)
    restart(c)
    here, there = (f"{c.mounts[node]}/count" for node in (0, 1))
    Path(here).write_bytes(b"---")
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, int("reaper" in sys.argv), 0, 0, 0)
    ours, theirs = socket.socketpair()
    holder = subprocess.Popen([sys.executable, "-c", HOLDER, here, str(theirs.fileno()), *sys.argv[1:]], pass_fds=[theirs.fileno()],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, start_new_session=True)
    assert holder.stdout.readline() and holder.wait() == 0
    if "sent" in sys.argv:
        socket.recv_fds(ours, 1, 1)
    if "restart" in sys.argv:
        restart(c), restart(c)
    else:
        c.processes[0].send_signal(signal.SIGSTOP)
    with open(f"{there}.lock", "r+b") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        Path(there).write_bytes(b"new")
    c.processes[0].send_signal(signal.SIGCONT)
    assert c.wait(c.is_ok)
    if "sent" in sys.argv:
        with contextlib.suppress(OSError):
            Path(here).write_bytes(b"old")
        return Path(there).read_bytes() != b"new"
    become(STRANGER), Path(f"{here}.bystander").write_bytes(b"fine"), become(0)
    subprocess.run([*run_as(STRANGER), "touch", f"{here}.newcomer"], check=True)
    holder.communicate(b"\n")
    found = Path(there).read_bytes()
    is_free = c.wait(lambda: run("flock", "-n", f"{here}.lock", "touch", f"{here}.later")[0] == 0, 30)
    say(f"the file has {found}, and the lock is {'free' if is_free else 'still in the way'}")
    return found != b"new" or not is_free


judge(case, 3, "--capacity", "256MiB")
