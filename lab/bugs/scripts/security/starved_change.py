"""A user whose thread gets no core after `futimens` must not stall another machine's append to that file.

The user pins 64 busy loops and one SCHED_IDLE thread to one core. The idle thread sets the times of a shared log again and again.
Exits 1 if an append on another machine takes over 5 s, if the user's machine then sends less of the log than was saved,
or if the thread is left with another priority.
"""
import signal, sys, tempfile
from common import *

USER, BUSY_LOOPS, ROUNDS = 60002, 64, 6


def starve(path):
    os.setpgid(0, 0), os.setgroups([]), os.setgid(USER), os.setuid(USER)
    file = os.open(path, os.O_WRONLY)
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    for _ in range(BUSY_LOOPS):
        if not os.fork():
            while True:
                pass
    while True:
        os.utime(file)


def main(cluster):
    cluster.up()
    here, there = (Path(mount, "log") for mount in cluster.mounts[:2])
    here.write_bytes(b"x"), here.chmod(0o666)
    with open(there, "rb") as reader, open(os.memfd_create("copy"), "wb") as copy:
        if not (user := os.fork()):
            try:
                starve(there)
            finally:
                os._exit(1)
        try:
            for size in range(2, 2 + ROUNDS):
                for policy in os.SCHED_OTHER, os.SCHED_IDLE:
                    os.sched_setscheduler(user, policy, os.sched_param(0))
                    time.sleep(1.5)
                began = time.monotonic()
                with open(here, "ab") as log:
                    log.write(b"x")
                took, sent = time.monotonic() - began, os.sendfile(copy.fileno(), reader.fileno(), 0, 100)
                say(f"the append took {took:.1f} s, and {sent} of {size} bytes were sent")
                time.sleep(0.5)
                has_own_priority = (os.sched_getscheduler(user), os.getpriority(os.PRIO_PROCESS, user)) == (os.SCHED_IDLE, os.nice(0))
                if took > 5 or sent != size or not has_own_priority:
                    return 1
        finally:
            os.killpg(user, signal.SIGKILL), os.waitpid(user, 0)
    return 0


try:
    with tempfile.TemporaryDirectory() as top, Cluster(shutil.which("larkfs"), f"{top}/c", 3, "--capacity", "256MiB") as cluster:
        os.chmod(top, 0o755)
        code = main(cluster)
except AssertionError:
    code = 2
sys.exit(code)
