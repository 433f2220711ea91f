"""A program with two threads writes its output and exits with status 0. Is the output saved when its parent sees that?"""
import os, shutil, signal, subprocess, sys, tempfile, time, traceback
from common import Cluster, say

PROGRAM = r"""
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
static void *idle(void *nothing) { for (;;) pause(); }
int main(int count, char **words) {
    static char frame[100000];
    pthread_t thread;
    for (int left = atoi(words[1]); left > 0; left--) pthread_create(&thread, 0, idle, 0);
    usleep(20000);
    return write(1, frame, sizeof frame) != sizeof frame;
}
"""


def case(cluster):
    program = cluster.home / "render"
    subprocess.run(["cc", "-pthread", "-xc", "-o", program, "-"], input=PROGRAM, text=True, check=True)
    a, b, c = cluster.mounts[:3]
    seen = {}
    for threads in 0, 4, 4, 4:
        name = f"frame{time.time_ns()}"
        open(f"{a}/{name}", "w").close()
        # Node 2 has looked at the file and is then paused, so the next save of it takes about two seconds.
        os.stat(f"{c}/{name}")
        os.kill(cluster.processes[2].pid, signal.SIGSTOP)
        began = time.time()
        status = subprocess.run(["sh", "-c", f"exec {program} {threads} >> {a}/{name}"]).returncode
        took, size = time.time() - began, len(open(f"{b}/{name}", "rb").read())
        os.kill(cluster.processes[2].pid, signal.SIGCONT)
        say(f"{threads} more threads: exit status {status} after {took:.2f} s; node 1 then reads {size} of 100000 bytes")
        assert status == 0
        seen.setdefault(threads, []).append(size)
        time.sleep(4)
        assert cluster.wait(cluster.is_ok)
    return any(size != 100000 for sizes in seen.values() for size in sizes)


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
