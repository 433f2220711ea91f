"""An ordinary user opens one directory of 1,000 names 3,000 times, and reads a little of each. What does that cost the node?"""
import ctypes, os, resource, shutil, signal, sys, tempfile, traceback
from common import Cluster, each, say

libc = ctypes.CDLL(None)


def case(cluster):
    def megabytes():
        status = open(f"/proc/{cluster.processes[0].pid}/status").read()
        return int(status.split("VmRSS:")[1].split()[0]) // 1024

    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    os.chdir(cluster.mounts[0])
    each(lambda number: open(f"{number:04}" + "x" * 250, "w").close(), range(1000), 4)
    os.setuid(65534)
    before, buffer = megabytes(), ctypes.create_string_buffer(4096)
    for _ in range(3000):
        try:
            libc.getdents64(os.open(".", os.O_RDONLY), buffer, 4096)
        except OSError:
            break
    say(f"the node has grown from {before} MB to {megabytes()} MB")
    return megabytes() - before > 500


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
