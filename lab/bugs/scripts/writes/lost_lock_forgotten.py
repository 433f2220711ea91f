"""A write under a lock is dropped when its node is paused. Does any of the program's later calls say so?"""
import fcntl, os, shutil, signal, subprocess, sys, tempfile, time, traceback
from common import Cluster, say


def outcome(call, *arguments):
    try:
        call(*arguments)
        return "ok"
    except OSError as error:
        return error.strerror


def case(cluster):
    a, b = cluster.mounts[:2]
    files = {}
    for family in fcntl.flock, fcntl.lockf:
        files[family] = os.open(f"{a}/{family.__name__}", os.O_RDWR | os.O_CREAT)
        os.write(files[family], b"old")
        os.fsync(files[family])
        family(files[family], fcntl.LOCK_EX)
    for file in files.values():
        assert os.pwrite(file, b"new", 0) == 3
    os.kill(cluster.processes[0].pid, signal.SIGSTOP)
    time.sleep(5)
    # A lock that nobody else takes is given back.
    for family in files if "contested" in sys.argv else []:
        with open(f"{b}/{family.__name__}", "r+") as rival:
            family(rival, fcntl.LOCK_EX)
    os.kill(cluster.processes[0].pid, signal.SIGCONT)
    time.sleep(3)
    # Any child will do. It never uses the files: its copies of their descriptors are closed as it starts.
    subprocess.run(["true"], check=True)
    is_bug = False
    for family, file in files.items():
        calls = {"unlock": outcome(family, file, fcntl.LOCK_UN), "fsync": outcome(os.fsync, file), "close": outcome(os.close, file)}
        contents = open(f"{b}/{family.__name__}").read()
        say(f"{family.__name__}: write('new') ok, {calls}; the file holds {contents!r}")
        is_bug |= contents != "new" and set(calls.values()) == {"ok"}
    return is_bug


def main():
    """The case runs in a child, so that the cluster is taken down whatever becomes of it."""
    home = tempfile.mkdtemp()
    try:
        with Cluster(shutil.which("larkfs"), f"{home}/cluster", 5, "--capacity", "256MiB") as cluster:
            cluster.up()
            if (child := os.fork()) == 0:
                try:
                    os.setpgid(0, 0)
                    os._exit(int(case(cluster)))
                except BaseException:
                    traceback.print_exc()
                    os._exit(2)
            ended = cluster.wait(lambda: os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT), 150)
            os.killpg(child, signal.SIGKILL)
            return ended.si_status if ended and ended.si_code == os.CLD_EXITED else 2
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        shutil.rmtree(home, ignore_errors=True)


sys.exit(main())
