"""On one node, a file is written and closed, and then another is touched. Is the second ever the older?"""
import os, shutil, signal, sys, tempfile, time, traceback
from pathlib import Path
from common import Cluster, run, say


def case(cluster):
    os.chdir(cluster.mounts[0])
    Path("Makefile").write_text("stamp: out\n\ttouch stamp\nout: in\n\tcp in out\n")
    gaps, outdated = [], 0
    for _ in range(100):
        Path("out").write_text("x")
        Path("stamp").touch()
        gaps.append(os.stat("out").st_mtime_ns - os.stat("stamp").st_mtime_ns)
    for number in range(20 if shutil.which("make") else 0):
        time.sleep(0.02)
        Path("in").write_text(str(number))
        outdated += run("sh", "-c", "make -s && make -q")[0] != 0
    older = sum(gap > 0 for gap in gaps)
    say(f"the file that was touched later is the older in {older} of 100 tries, by up to {max(gaps) / 1e6:.1f} ms; "
        f"`make && make -q` fails in {outdated} of 20")
    return older > 0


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
