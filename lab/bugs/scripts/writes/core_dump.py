"""A core dump is written a page at a time, from no system call. It must not be taken for appends that are each saved at once."""
import resource, sys, tempfile
from common import *

PAGE = 4096


def main(cluster):
    cluster.up()
    unlimited = lambda: resource.setrlimit(resource.RLIMIT_CORE, (resource.getrlimit(resource.RLIMIT_CORE)[1],) * 2)
    subprocess.run([sys.executable, "-c", "import os; os.abort()"], cwd=cluster.mounts[0], preexec_fn=unlimited)
    pages = sum(core.stat().st_blocks * 512 // PAGE for core in Path(cluster.mounts[0]).iterdir())
    commits = cluster.meters(0)["client_commits_total"] if pages else 0
    say(f"{pages} pages took {commits} commits" if pages else "this machine writes no core dump to a program's directory")
    return int(commits > pages / 2 > 0)


try:
    with tempfile.TemporaryDirectory() as top, Cluster(shutil.which("larkfs"), f"{top}/c", 3, "--capacity", "256MiB") as cluster:
        code = main(cluster)
except AssertionError:
    code = 2
sys.exit(code)
