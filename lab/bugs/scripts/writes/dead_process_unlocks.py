"""A worker is killed while its save is slow, and its successor takes an `fcntl` lock. Does that lock keep other nodes out?"""
import fcntl, os, shutil, signal, sys, tempfile, time, traceback
from common import Cluster, say


def worker(file, steps):
    """Returns once the child has taken its steps. It then waits to be killed."""
    done, tell = os.pipe()
    if (child := os.fork()) == 0:
        try:
            steps(file)
            os.write(tell, b"x")
            signal.pause()
        finally:
            os._exit(0)
    os.close(tell)
    assert os.read(done, 1) == b"x"
    os.close(done)
    return child


def end(child):
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)


def case(cluster):
    a, b, c = cluster.mounts[:3]
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    shared = 0
    for turn in range(5):
        file = os.open(f"{a}/queue{turn}", os.O_RDWR | os.O_CREAT)
        # Node 2 has looked at the file and is then paused, so the next save of it takes about two seconds.
        os.stat(f"{c}/queue{turn}")
        os.kill(cluster.processes[2].pid, signal.SIGSTOP)
        end(worker(file, lambda file: os.write(file, b"first")))
        successor = worker(file, lambda file: fcntl.lockf(file, fcntl.LOCK_EX))
        time.sleep(0.5)
        with open(f"{b}/queue{turn}", "r+b") as other:
            try:
                fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
                shared += 1
            except BlockingIOError:
                pass
        os.kill(cluster.processes[2].pid, signal.SIGCONT)
        end(successor)
        time.sleep(3)
        assert cluster.wait(cluster.is_ok)
    say(f"in {shared} of 5 tries, node 1 got the exclusive lock while a live process on node 0 held it")
    return shared > 0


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
