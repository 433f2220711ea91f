"""A program with an interval timer takes a lock that nobody else wants. Does it get it, and can others use the file?"""
import os, shutil, signal, subprocess, sys, tempfile, time, traceback
from common import Cluster, run, say

PROGRAM = r"""
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/time.h>
static void tick(int number) {}
int main(int count, char **words) {
    int file = open(words[1], O_RDWR), period = atoi(words[2]);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick, .sa_flags = SA_RESTART}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, period}, {0, period}}, 0);
    for (int turn = 0; turn < 20; turn++)
        if (flock(file, LOCK_EX) || flock(file, LOCK_UN)) return 1;
}
"""


def case(cluster):
    program = cluster.home / "locker"
    subprocess.run(["cc", "-xc", "-o", program, "-"], input=PROGRAM, text=True, check=True)
    for period in 10000, 5000, 2000, 1000, 200:
        path = f"{cluster.mounts[0]}/lock{period}"
        open(path, "w").close()
        began, locker = time.time(), subprocess.Popen([program, path, str(period)])
        is_done = cluster.wait(lambda: locker.poll() is not None, 20)
        say(f"a signal every {period / 1000} ms: 20 locks", f"took {time.time() - began:.1f} s" if is_done else "NOT DONE after 20 s")
        if not is_done:
            locker.kill()
            began = time.time()
            status, _ = run("cat", path, limit=20)
            say(f"  the program is killed; `cat` of the file then", "still waits after 20 s" if status is None else f"takes {time.time() - began:.1f} s")
            return True
    return False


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
