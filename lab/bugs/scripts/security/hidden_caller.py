"""A user whom the node cannot see in `/proc` has the rights of his groups, and no longer than any other user.

He makes and removes names in his team's directory, also just after each change to its mode. Then he parks a `rename` into it, as in
parked_rename.py, and root gives the directory to another group. Needs root. Exits 1 if he is refused before that, or let in after it.
"""
import ctypes, os, shutil, sys, tempfile, threading, time
from pathlib import Path
from common import Cluster, not_set_up, run, say
from slow_page import SlowPage, libc

USER, TEAM, OTHER_TEAM = 60002, 60010, 60011


def as_hidden_user(work):
    """Runs `work` in a child whose directory in `/proc` is covered. Returns a function that waits for its result."""
    ours, theirs = os.pipe()
    if not (child := os.fork()):
        try:
            if run("mount", "--bind", f"{home}/empty", f"/proc/{os.getpid()}")[0] != 0:
                os._exit(not_set_up())
            os.setgroups([TEAM]), os.setgid(USER), os.setuid(USER)
            work()
            result = "done"
        except OSError as error:
            result = error.strerror
        os.write(theirs, result.encode()), os._exit(0)
    os.close(theirs)
    return lambda: (os.read(ours, 4096).decode(), os.waitpid(child, 0), os.close(ours))[0] or sys.exit(2)


def park():
    descriptor = os.open(f"{b}/mine", os.O_CREAT | os.O_WRONLY, 0o666)
    threading.Thread(target=libc.write, args=(descriptor, page.address(), ctypes.c_size_t(1))).start()
    time.sleep(1)
    os.rename(f"{b}/mine", f"{b}/team/startup.py")


CALLS = [
    lambda: os.mkdir(f"{b}/team/d"),
    lambda: os.rename(f"{b}/team/d", f"{b}/d"),
    lambda: os.rename(f"{b}/d", f"{b}/team/d"),
    lambda: os.rmdir(f"{b}/team/d"),
    lambda: Path(f"{b}/team/f").write_text("text"),
    lambda: os.link(f"{b}/team/f", f"{b}/team/g"),
    lambda: os.symlink("f", f"{b}/team/s"),
    lambda: os.unlink(f"{b}/team/f"),
    lambda: os.chown(f"{b}/team/g", -1, TEAM),
    lambda: os.truncate(f"{b}/team/shared", 0),
    lambda: os.utime(f"{b}/team/shared"),
    lambda: os.setxattr(f"{b}/team", "user.label", b""),
]

home = tempfile.mkdtemp()
os.chmod(home, 0o755), os.mkdir(f"{home}/empty")
try:
    with Cluster("larkfs", f"{home}/c", 3, "--capacity", "256MiB") as cluster:
        try:
            cluster.up()
        except AssertionError:
            sys.exit(not_set_up())
        a, b = cluster.mounts[:2]
        os.mkdir(f"{a}/team"), os.mknod(f"{a}/team/shared"), os.chmod(f"{a}/team/shared", 0o664)
        os.chown(f"{a}/team", 0, TEAM), os.chown(f"{a}/team/shared", 0, TEAM)
        allowed = [(os.chmod(f"{a}/team", 0o775), as_hidden_user(call)())[1] for call in CALLS]
        say("as a member of the group:", allowed)
        page = SlowPage(f"{home}/slow", USER)
        outcome = as_hidden_user(park)
        time.sleep(3)
        os.chown(f"{a}/team", 0, OTHER_TEAM)
        Path(f"{a}/team/startup.py").write_text("root's")
        os.stat(f"{b}/team"), page.release()
        say("the parked rename:", outcome())
        page.close()
        owner = os.stat(f"{a}/team/startup.py").st_uid
finally:
    shutil.rmtree(home, ignore_errors=True)
say(f"{allowed.count('done')} of {len(CALLS)} calls were allowed, and root's file now has uid {owner}")
sys.exit(0 if set(allowed) == {"done"} and owner == 0 else 1)
