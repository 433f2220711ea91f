"""Two nodes append records of 3,000 bytes, each with one `writev` of 300 parts. Is every record whole?"""
import os, shutil, signal, sys, tempfile, time, traceback
from common import Cluster, each, say


def case(cluster):
    torn_total = 0
    for name, flags, seconds in ("O_DSYNC", os.O_DSYNC, 2), ("buffered", 0, 20):
        open(f"{cluster.mounts[0]}/{name}", "w").close()

        def append(node):
            file, end = os.open(f"{cluster.mounts[node]}/{name}", os.O_WRONLY | os.O_APPEND | flags), time.time() + seconds
            while time.time() < end:
                assert os.writev(file, [b"%d" % node * 10 for _ in range(300)]) == 3000
                time.sleep(0.0002)
            os.close(file)

        each(append, [0, 1])
        log = open(f"{cluster.mounts[2]}/{name}", "rb").read()
        torn = sum(log[at : at + 3000] != log[at : at + 1] * 3000 for at in range(0, len(log), 3000))
        say(f"{name}: {torn} of {len(log) // 3000} records hold bytes of both nodes")
        torn_total += torn
    return torn_total > 0


def main():
    """The case runs in a child, so that the cluster is taken down whatever becomes of it."""
    home = tempfile.mkdtemp()
    try:
        with Cluster(shutil.which("larkfs"), f"{home}/cluster", 5, "--capacity", "512MiB") as cluster:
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
