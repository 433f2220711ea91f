"""A program exits with unsaved writes while its cluster is out of reach. Does `kill -9` end it?"""
import os, shutil, signal, sys, tempfile, time, traceback
from common import Cluster, say


def case(cluster):
    file = os.open(f"{cluster.mounts[0]}/out", os.O_WRONLY | os.O_CREAT)
    for index in range(1, 5):
        os.kill(cluster.processes[index].pid, signal.SIGSTOP)
    if (program := os.fork()) == 0:
        os.write(file, b"x")
        os._exit(0)
    time.sleep(2)
    os.kill(program, signal.SIGKILL)
    has_ended = cluster.wait(lambda: os.waitpid(program, os.WNOHANG)[0], 20)
    say("the program has ended" if has_ended else "the program is still there 20 s after kill -9")
    for index in range(1, 5):
        os.kill(cluster.processes[index].pid, signal.SIGCONT)
    return not has_ended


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
