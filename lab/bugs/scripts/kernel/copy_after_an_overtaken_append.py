"""No fault. An append has taken the file's size and waits for its own memory, while another machine appends and closes.

Exits 1 if `sendfile` does not find the first append's bytes once it has returned.
"""
import asynchronous
from common import *


def case(cluster):
    here, there = (Path(mount, "log") for mount in cluster.mounts[:2])
    file = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    ring, held = asynchronous.LastingRing(), asynchronous.HeldBytes(b"three")
    os.write(file, b"one "), os.fsync(file)
    log, copy = os.open(here, os.O_RDONLY), os.memfd_create("copy")
    ring.begin_write(file, held, 0, 0), held.await_use()
    with open(there, "ab") as other:
        other.write(b"and two ")
    held.release(), ring.result()
    copied = os.pread(copy, os.sendfile(copy, log, len(b"one and two "), 100), 0)
    os.close(file), os.close(log)
    say(copied, there.read_bytes())
    return copied != b"three"


judge(case, 3, "--capacity", "256MiB")
