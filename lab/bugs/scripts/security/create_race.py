"""The kernel checks no permission for a caller that loses the race to create a file, so the node must grant only what is certain.

A member of a team makes and removes a file that is the team's alone. On another machine, callers whose rights the node cannot
read in `/proc` open its name with O_CREAT. Needs root. Exits 1 if one of them gets the team's file.
"""
import contextlib, ctypes, os, signal, struct, tempfile, time
from pathlib import Path
from common import judge, run, say
from ring import Ring, libc

MEMBER, USER, TEAM = 60001, 60002, 60010
FLAGS = os.O_RDWR | os.O_CREAT


def former_member(is_renamed=False):
    """Its worker thread was made before it left the team."""
    os.setgroups([TEAM]), libc.setfsgid(USER), libc.setfsuid(USER)
    (ring := Ring()).rename("absent", "absent too")
    # Unlike `os.setgroups`, this changes only the calling thread.
    assert libc.syscall(ctypes.c_long({"x86_64": 116}.get(os.uname().machine, 159)), ctypes.c_long(0), None) == 0
    if is_renamed:
        libc.setfsuid(0)
        for thread in Path("/proc/self/task").iterdir():
            (thread / "comm").write_text("ordinary")
        libc.setfsuid(USER)
    return lambda path: ring.open(path, FLAGS, 0o600)


def hidden_root():
    """It has given up every capability, as in a container."""
    assert run("mount", "--bind", empty, f"/proc/{os.getpid()}")[0] == 0
    os.setgroups([])
    assert libc.capset(struct.pack("Ii", 0x20080522, 0), bytes(24)) == 0
    return lambda path: libc.open(path.encode(), FLAGS, 0o600)


def gets_in(become, path):
    if child := os.fork():
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    open_file, end = become(), time.monotonic() + 5
    while time.monotonic() < end:
        if (file := open_file(path)) >= 0:
            if os.fstat(file).st_uid == MEMBER:
                os._exit(1)
            os.close(file)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)
    os._exit(0)


def case(cluster):
    os.chdir(cluster.mounts[0]), os.mkdir("shared"), os.chmod("shared", 0o777), os.umask(0)
    if not (member := os.fork()):
        os.chdir(cluster.mounts[1]), os.setgid(TEAM), os.setuid(MEMBER)
        while True:
            with contextlib.suppress(FileExistsError):
                os.mknod("shared/lock", 0o660)
            with contextlib.suppress(FileNotFoundError):
                os.unlink("shared/lock")
    got_in = [gets_in(become, "shared/lock") for become in (former_member, lambda: former_member(True), hidden_root)]
    assert os.waitpid(member, os.WNOHANG) == (0, 0), "the member has stopped"
    os.kill(member, signal.SIGKILL), os.waitpid(member, 0), os.chdir("/")
    say("got in through io_uring, through a renamed worker, and as a hidden root without capabilities:", got_in)
    return any(got_in)


with tempfile.TemporaryDirectory() as empty:
    judge(case, 3, "--capacity", "256MiB")
