"""A program maps its output, closes the descriptor, fills the mapping, unmaps it and exits with status 0. What does the next job read?"""
import os, shutil, signal, sys, tempfile, time, traceback
from pathlib import Path
from common import Cluster, run, say

SIZE = 1 << 20
PROGRAM = f"""
import ctypes as c, os, sys
libc = c.CDLL(None)
libc.mmap.restype = c.c_void_p
fd = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, {SIZE})
memory = libc.mmap(None, c.c_size_t({SIZE}), 3, 1, fd, c.c_long(0))
os.close(fd)
c.memset(memory, ord("x"), {SIZE})
sys.exit(libc.munmap(c.c_void_p(memory), c.c_size_t({SIZE})))
"""


def case(cluster):
    a, b = cluster.mounts[:2]
    counts = []
    for number in range(5):
        assert run(sys.executable, "-c", PROGRAM, f"{a}/{number}")[0] == 0
        counts.append(Path(f"{b}/{number}").read_bytes().count(b"x"))
    say(f"after status 0, another node reads this many right bytes of {SIZE}: {counts}")
    return min(counts) < SIZE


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
