"""RWF_NOAPPEND through io_uring, at the place where the file ended until another machine appended. Its entry in the ring is
used again before the node has seen the write. Exits 1 if it appends.
With `after_another`, the descriptor has written in place before.
"""
import sys
from common import *

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
import asynchronous

RWF_NOAPPEND = 0x20


def case(cluster):
    here, there = (Path(mount, "f") for mount in cluster.mounts[:2])
    file, ring, held = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND), asynchronous.LastingRing(), asynchronous.HeldBytes(b"TWO")
    os.write(file, b"one "), os.fsync(file)
    if "after_another" in sys.argv:
        ring.begin_write(file, b"one ", 0, RWF_NOAPPEND), ring.result(), os.fsync(file)
    ring.begin_write(file, held, 4, RWF_NOAPPEND), held.await_use()
    with open(there, "ab") as other:
        other.write(b"two three")
    ring.erase_entries(), held.release()
    try:
        ring.result()
    except OSError:
        return False
    finally:
        os.close(file)
    say(there.read_bytes())
    return there.read_bytes() != b"one TWO three"


judge(case, 3, "--capacity", "256MiB")
