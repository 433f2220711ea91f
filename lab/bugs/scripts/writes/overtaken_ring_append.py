"""Another machine appends after the kernel has placed a write through io_uring, and before the node has seen it.

An append with RWF_APPEND must follow that save. A plain write must not, though the ring still has an earlier append of its length.
With `entry_reused`, the program has used the write's entry of the ring again by then. Exits 1 if the append fails or any byte is misplaced.
With `repeated`, the append may give `EAGAIN` once, and is then made again.
"""
import sys
from common import *

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
import asynchronous


def overtaken(cluster, name, flags, erase):
    here, there = (Path(mount, name) for mount in cluster.mounts[:2])
    file, ring, held = os.open(here, os.O_WRONLY | os.O_CREAT), asynchronous.LastingRing(), asynchronous.HeldBytes(b"new ")
    ring.begin_write(file, b"one ", 0, os.RWF_APPEND), ring.result(), os.fsync(file)
    _earlier_bytes_stay = ring.buffer
    ring.begin_write(file, held, 4, flags), held.await_use()
    with open(there, "ab") as other:
        other.write(b"two ")
    if erase:
        ring.entries[64:128] = bytes(64)
    held.release()
    try:
        ring.result()
    except BlockingIOError:
        if flags and "repeated" in sys.argv:
            ring.begin_write(file, b"new ", 4, flags), ring.result()
    os.close(file)
    say(name, there.read_bytes())
    return there.read_bytes()


def case(cluster):
    if not asynchronous.can_be_overtaken(cluster.mounts[0]):
        return False
    appended = overtaken(cluster, "append", os.RWF_APPEND, "entry_reused" in sys.argv)
    plain = [overtaken(cluster, f"plain{erase}", 0, erase) for erase in (False, True)]
    return appended != b"one two new " or not set(plain) <= {b"one two ", b"one new "}


judge(case, 3, "--capacity", "256MiB")
