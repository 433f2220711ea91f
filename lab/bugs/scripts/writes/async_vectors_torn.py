"""Two machines append lines of 400 parts at once, each with one asynchronous request. Is every line whole?

The first argument is `aio_write`, `aio_batch` or `ring_write`. With `old_kernel`, the nodes cannot raise the kernel's
limit on the pages of a request, as before Linux 6.13. That needs a mount namespace of its own.
"""
import sys, tempfile
from common import *

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
import asynchronous


def aio_batch(file, parts, offset):
    asynchronous.aio_writes(file, [(b"\n", offset, 0), (parts, offset, 0)])


write = aio_batch if sys.argv[1] == "aio_batch" else getattr(asynchronous, sys.argv[1])
LIMIT = "/proc/sys/fs/fuse/max_pages_limit"
LINES = [b"A" * 3999, b"B" * 3999]


def main(cluster):
    def append(node):
        file, line = os.open(f"{cluster.mounts[node]}/log", os.O_WRONLY | os.O_APPEND | os.O_DSYNC), LINES[node] + b"\n"
        for _ in range(100):
            write(file, [line[at : at + 10] for at in range(0, len(line), 10)], 0)
        os.close(file)

    assert (asynchronous.aio_write if write == aio_batch else write) in asynchronous.ASYNCHRONOUS_WRITES
    if "old_kernel" in sys.argv and os.path.exists(LIMIT):
        assert run("mount", "--bind", "-o", "ro", LIMIT, LIMIT)[0] == 0
    cluster.up()
    Path(cluster.mounts[2], "log").touch()
    each(append, [0, 1])
    found = Path(cluster.mounts[2], "log").read_bytes().split()
    say(f"{sum(line not in LINES for line in found)} of {len(found)} lines are mixed")
    return int(sorted(found) != sorted(LINES * 100))


try:
    with tempfile.TemporaryDirectory() as top, Cluster(shutil.which("larkfs"), f"{top}/c", 3, "--capacity", "256MiB") as cluster:
        code = main(cluster)
except AssertionError:
    code = 2
sys.exit(code)
