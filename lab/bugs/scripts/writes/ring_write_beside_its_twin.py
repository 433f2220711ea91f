"""Two machines fill separate parts of one file. One writes at the file's end through io_uring, and meanwhile uses that entry again to append the same bytes.

The append goes to another file, or with `same_file` to this one. The plain write must land at its offset, or fail.
Exits 1 if it lands elsewhere.
"""
import contextlib, ctypes, sys
from common import *

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
import asynchronous


def case(cluster):
    if not asynchronous.can_be_overtaken(cluster.mounts[0]):
        return False
    here, there = (Path(mount, "table") for mount in cluster.mounts[:2])
    file, ring, held = os.open(here, os.O_WRONLY | os.O_CREAT), asynchronous.LastingRing(1), asynchronous.HeldBytes(b"two ")
    os.write(file, b"one "), os.fsync(file)
    ring.begin_write(file, held, 4), held.await_use()
    with open(there, "r+b") as other:
        os.pwrite(other.fileno(), b"three ", 8)
    if "same_file" in sys.argv:
        ring.begin_write(file, b"two ", 0, os.RWF_APPEND)
    else:
        # A write to a pipe needs no worker. Once it is closed, its entry says as little of its file as one for a registered file.
        (_, pipe), twin = os.pipe(), ctypes.create_string_buffer(b"two ")
        ring.submit((ring.WRITE, 0, pipe, 0, ctypes.addressof(twin), 4, os.RWF_APPEND)), ring.result(), os.close(pipe)
    held.release()
    results = []
    for _ in range(ring.sent - ring.ended):
        with contextlib.suppress(BlockingIOError):
            results.append(ring.result())
    os.close(file)
    found = there.read_bytes()
    say(f"the writes gave {results}, and the file has {found}")
    return found[4:8] != b"two " and found.count(b"two ") > ("same_file" in sys.argv)


judge(case, 3, "--capacity", "256MiB")
