"""`RWF_APPEND` and `RWF_NOAPPEND`, with no race and no fault. Do the bytes land where a local disk would put them?"""
import os, shutil, signal, sys, tempfile, time, traceback
from common import Cluster, say

RWF_NOAPPEND = 0x20


def append_after_another(a, b):
    file = os.open(f"{a}/log", os.O_WRONLY | os.O_CREAT)
    os.pwritev(file, [b"one "], -1, os.RWF_APPEND)
    os.fsync(file)
    with open(f"{b}/log", "ab") as other:
        other.write(b"SAVED ")
    time.sleep(3)
    os.pwritev(file, [b"three "], -1, os.RWF_APPEND)
    os.close(file)
    return open(f"{b}/log", "rb").read()


def patch_header(a, b):
    file = os.open(f"{a}/table", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(file, b"count=0 record")
    try:
        os.pwritev(file, [b"count=1"], 0, RWF_NOAPPEND)
    except OSError:
        return None
    finally:
        os.close(file)
    return open(f"{b}/table", "rb").read()


def case(cluster):
    is_bug = False
    for steps in append_after_another, patch_header:
        local, found = steps(cluster.home, cluster.home), steps(*cluster.mounts[:2])
        say(f"{steps.__name__}: a local disk has {local}, larkfs has {found}")
        is_bug |= found not in (local, None)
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
