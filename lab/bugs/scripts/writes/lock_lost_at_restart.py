"""`flock FILE command` runs while its node crashes and restarts. Can the command overwrite the lock's next holder?"""
import fcntl, os, shutil, signal, subprocess, sys, tempfile, time, traceback
from common import Cluster, say


def case(cluster):
    here, there = (f"{mount}/counter" for mount in cluster.mounts[:2])
    with open(here, "w") as file:
        file.write("first")
    job = subprocess.Popen(["flock", here, "sh", "-c", f"echo locked; read go; /bin/echo -n stale > {here}"],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert job.stdout.readline() == "locked\n"
    os.kill(cluster.processes[0].pid, signal.SIGKILL)
    time.sleep(1)
    cluster.contest_locks(), cluster.start(0)
    try:
        assert cluster.wait(lambda: cluster.is_mounted(0))
        with open(there, "r+b", buffering=0) as successor:
            fcntl.flock(successor, fcntl.LOCK_EX)
            successor.write(b"fresh")
            os.fsync(successor.fileno())
            job.communicate("\n")
            found = os.pread(successor.fileno(), 100, 0)
        say(f"node 1 took the lock and saved 'fresh'; the old holder ended with status {job.returncode}; the file holds {found}")
        return found != b"fresh"
    finally:
        os.killpg(cluster.processes[0].pid, signal.SIGKILL)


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
