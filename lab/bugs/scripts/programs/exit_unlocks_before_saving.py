"""Jobs on three nodes take an `fcntl` lock on a lock file, update another file, and exit with both open, as C programs often do.

Each has one thread, and no node fails. Does every job that gave status 0 count?
"""
import fcntl, os, shutil, signal, sys, tempfile, time, traceback
from pathlib import Path
from common import Cluster, say

JOBS = 20


def job(directory):
    fcntl.lockf(os.open(f"{directory}/lock", os.O_RDWR), fcntl.LOCK_EX)
    data = os.open(f"{directory}/data", os.O_RDWR)
    count = int(os.pread(data, 8, 0))
    os.pwrite(data, b"%08d" % (count + 1) + bytes(1000000), 0)


def spawn(action):
    if (child := os.fork()) == 0:
        try:
            os._exit(action() or 0)
        finally:
            os._exit(1)
    return child


def tally(directories):
    Path(directories[0], "lock").touch()
    Path(directories[0], "data").write_text("00000000")
    queue = lambda directory: sum(os.waitpid(spawn(lambda: job(directory)), 0)[1] != 0 for _ in range(JOBS))
    assert not any([os.waitpid(it, 0)[1] for it in [spawn(lambda: queue(directory)) for directory in directories]])
    time.sleep(1.5)
    return int(Path(directories[0], "data").read_bytes()[:8])


def case(cluster):
    with tempfile.TemporaryDirectory() as local:
        assert tally([local] * 3) == 3 * JOBS
    count = tally(cluster.mounts[:3])
    say(f"{3 * JOBS} jobs gave status 0; the counter says {count}")
    return count != 3 * JOBS


def main(*options):
    """The case runs in a child, so that the cluster is taken down whatever becomes of it."""
    home = tempfile.mkdtemp()
    try:
        with Cluster(shutil.which("larkfs"), f"{home}/cluster", 5, *options) as cluster:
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


sys.exit(main("--capacity", "128MiB"))
