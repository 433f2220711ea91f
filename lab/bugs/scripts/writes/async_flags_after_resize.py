"""RWF_APPEND and RWF_NOAPPEND through AIO or io_uring, after another machine has resized the file. Do the bytes land where a local disk puts them?

The argument is `aio_write` or `ring_write`.
"""
import sys, tempfile
from common import *

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
import asynchronous

write = getattr(asynchronous, sys.argv[1])
RWF_NOAPPEND = 0x20


def main(cluster):
    def after(change, open_flags, data, write_flags):
        here, there = (Path(mount, change.__name__) for mount in cluster.mounts[:2])
        file = os.open(here, os.O_WRONLY | os.O_CREAT | open_flags)
        os.write(file, b"one "), os.fsync(file)
        change(there)
        try:
            write(file, data, 4, write_flags)
        except OSError:
            return None
        finally:
            os.close(file)
        say(change.__name__, there.read_bytes())
        return there.read_bytes()

    def emptied(path):
        os.truncate(path, 0)

    def lengthened(path):
        with open(path, "ab") as file:
            file.write(b"two three")

    assert write in asynchronous.ASYNCHRONOUS_WRITES
    cluster.up()
    is_wrong = after(emptied, 0, b"two", os.RWF_APPEND) not in (None, b"two")
    return int(after(lengthened, os.O_APPEND, b"TWO", RWF_NOAPPEND) not in (None, b"one TWO three") or is_wrong)


try:
    with tempfile.TemporaryDirectory() as top, Cluster(shutil.which("larkfs"), f"{top}/c", 3, "--capacity", "256MiB") as cluster:
        code = main(cluster)
except AssertionError:
    code = 2
sys.exit(code)
