"""A job on node 1 waits for a file `done`, and then archives the directory. Nothing changes any more. Does `tar` succeed?"""
import os, shutil, signal, subprocess, sys, tempfile, time, traceback
from pathlib import Path
from common import Cluster, say


def case(cluster):
    a, b = cluster.mounts[:2]
    failures = []
    for shot in range(5):
        os.mkdir(f"{a}/{shot}")
        # The `sleep` stands for a compressor or a link that takes two seconds.
        job = subprocess.Popen(["bash", "-c", f"set -o pipefail; until [ -e {shot}/done ]; do sleep 0.05; done; "
                                f"tar -cf - {shot} | (sleep 2; cat > /dev/null)"], cwd=b, stderr=subprocess.PIPE, text=True)
        for frame in range(3):
            time.sleep(0.3)
            Path(f"{a}/{shot}/frame{frame}").write_bytes(os.urandom(1 << 20))
        Path(f"{a}/{shot}/done").touch()
        output = job.communicate()[1].strip()
        if job.returncode:
            failures.append(f"status {job.returncode}: {output}")
    say(f"tar failed in {len(failures)} of 5 tries", *failures[:1])
    return bool(failures)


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
