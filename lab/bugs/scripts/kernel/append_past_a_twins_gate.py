"""A descriptor is given O_APPEND while its twin's gate is open. Its append must outlast an absence in which another
machine appends (journal/twins.md). Exits 1 if it is dropped."""

import contextlib
from typing import Any

from kernel_cases import *

os.environ["LARKFS_TWINS"] = "true"


def an_absent_machines_append(cluster: Any, a: str, b: str, c: str) -> tuple[bool, str]:
    # A new cluster may take a moment to allow them.
    if not cluster.wait(lambda: save(a, b"1") or os.unlink(a) or cluster.meters(0).get("mount_twins_total"), 10):
        raise LookupError("no file gets a twin")
    fd = os.open(a, os.O_RDWR | os.O_CREAT)
    # The read opens the gate, and leaves no write that would be in the other machine's way.
    os.pread(fd, 1, 0), fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND), os.write(fd, b"a")
    cluster.signal(0, signal.SIGSTOP), save(b, b"b", 0, os.O_APPEND), cluster.signal(0, signal.SIGCONT)
    with contextlib.suppress(OSError):
        os.close(fd)
    return sorted(contents(c)) != sorted(b"ab"), f"the file has {contents(c)!r}"


main([an_absent_machines_append])
