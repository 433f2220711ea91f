"""Two machines append to one file at once, through AIO or io_uring with RWF_APPEND. Is every line that was confirmed there?

The argument is `aio_write` or `ring_write`.
"""
import sys, tempfile
from common import *

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
import asynchronous

write = getattr(asynchronous, sys.argv[1])


def main(cluster):
    def append(node):
        file, confirmed = os.open(f"{cluster.mounts[node]}/log", os.O_WRONLY), []
        for line in (b"%d:%03d" % (node, number) for number in range(300)):
            try:
                write(file, line + b"\n", 0, os.RWF_APPEND | os.RWF_DSYNC)
                confirmed.append(line)
            except BlockingIOError:
                pass
        os.close(file)
        return confirmed

    assert write in asynchronous.ASYNCHRONOUS_WRITES
    cluster.up()
    Path(cluster.mounts[2], "log").touch()
    confirmed = sum(each(append, [0, 1]), [])
    found = Path(cluster.mounts[2], "log").read_bytes().split()
    say(f"{len(confirmed)} lines were confirmed, and {len(found)} are there")
    return int(sorted(found) != sorted(confirmed))


try:
    with tempfile.TemporaryDirectory() as top, Cluster(shutil.which("larkfs"), f"{top}/c", 3, "--capacity", "256MiB") as cluster:
        code = main(cluster)
except AssertionError:
    code = 2
sys.exit(code)
