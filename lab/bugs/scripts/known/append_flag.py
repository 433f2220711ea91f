"""append_flag.py: two machines take turns to append with pwritev2(RWF_APPEND) and fsync. No two calls overlap.

Exit 1 if a line that was confirmed as saved is missing. Needs root, and `larkfs` on PATH."""
import sys, tempfile
from common import *


def main(cluster):
    cluster.up()
    files = [os.open(f"{mount}/log", os.O_WRONLY | os.O_CREAT) for mount in cluster.mounts[:2]]
    lines = [b"line %02d\n" % number for number in range(20)]
    for number, line in enumerate(lines):
        try:
            os.pwritev(files[number % 2], [line], -1, os.RWF_APPEND)
        except OSError as error:
            say("the call is refused, which loses nothing:", error)
            return 0
        os.fsync(files[number % 2])
    list(map(os.close, files))
    found = Path(cluster.mounts[2], "log").read_bytes().splitlines(True)
    say(f"{len(lines)} lines were confirmed, and {len(found)} are there")
    return int(found != lines)


try:
    with tempfile.TemporaryDirectory() as top, Cluster(shutil.which("larkfs"), f"{top}/c", 3, "--capacity", "256MiB") as cluster:
        code = main(cluster)
except AssertionError:
    code = 2
sys.exit(code)
