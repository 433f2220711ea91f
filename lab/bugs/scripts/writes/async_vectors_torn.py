"""Two machines append lines of 400 parts at once, each with one asynchronous request. Is every line whole?

The argument is `aio_write` or `ring_write`.
"""
import sys, tempfile
from common import *

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
import asynchronous

write = getattr(asynchronous, sys.argv[1])
LINES = [b"A" * 3999, b"B" * 3999]


def main(cluster):
    def append(node):
        file, line = os.open(f"{cluster.mounts[node]}/log", os.O_WRONLY | os.O_APPEND | os.O_DSYNC), LINES[node] + b"\n"
        for _ in range(100):
            write(file, [line[at : at + 10] for at in range(0, len(line), 10)], 0)
        os.close(file)

    assert write in asynchronous.ASYNCHRONOUS_WRITES
    cluster.up()
    Path(cluster.mounts[2], "log").touch()
    each(append, [0, 1])
    found = Path(cluster.mounts[2], "log").read_bytes().splitlines()
    say(f"{sum(line not in LINES for line in found)} of {len(found)} lines are mixed")
    return int(sorted(found) != sorted(LINES * 100))


try:
    with tempfile.TemporaryDirectory() as top, Cluster(shutil.which("larkfs"), f"{top}/c", 3, "--capacity", "256MiB") as cluster:
        code = main(cluster)
except AssertionError:
    code = 2
sys.exit(code)
