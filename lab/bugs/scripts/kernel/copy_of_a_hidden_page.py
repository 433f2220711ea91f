"""A node is away while the keeper has only hidden a dirty page, and another machine saves another byte of that page.

A `sendfile` that begins after that save must give the new byte.
With `anchor`, the mapping's descriptor is closed and the node is paused. Otherwise it is cut off amid an `ftruncate`.
With `replaced`, the keeper is killed once it has hidden the page.
"""

import contextlib
import os
import signal
import sys
from collections.abc import Iterator

from common import Cluster, say
from kernel_cases import PAGE, save
from mounts import Program
from studio import cut_off, judge

IS_ANCHOR, IS_REPLACED = "anchor" in sys.argv, "replaced" in sys.argv
SIZE, DIRTY_PAGES = 20 * PAGE, 1 if IS_ANCHOR else 8
LAST = (DIRTY_PAGES - 1) * PAGE


@contextlib.contextmanager
def paused(cluster: Cluster, index: int) -> Iterator[None]:
    node = cluster.processes[index].pid
    os.kill(node, signal.SIGSTOP)
    os.waitpid(node, os.WUNTRACED)
    yield
    os.kill(node, signal.SIGCONT)


def case(cluster: Cluster) -> bool:
    there, here, _ = (f"{mount}/table" for mount in cluster.mounts)
    save(there, b"o" * SIZE)
    storer, sender = Program(), Program()
    sender(f"file, (out, into) = os.open({here!r}, os.O_RDONLY), os.pipe()")
    storer(f"from kernel_cases import Map; pages = Map(file := os.open({here!r}, os.O_RDWR), {SIZE})")
    if IS_ANCHOR:
        storer("os.close(file)")
    storer(f"[pages.store(it * {PAGE}, b's') for it in range({DIRTY_PAGES})]")
    with (paused if IS_ANCHOR else cut_off)(cluster, 1):
        if not IS_ANCHOR:
            storer.begin(f"os.ftruncate(file, {SIZE - PAGE})")
        # This returns only once the absent machine's lease has ended.
        save(there, b"N", LAST + 1)
        if IS_REPLACED:
            os.kill(int((cluster.disk(1) / "data/keeper").read_text().split()[0]), signal.SIGKILL)
        sender.begin(f"os.sendfile(into, file, {LAST}, 2) and os.read(out, 2)")
        early = sender.end(0.3)
    say("sendfile gives", sent := sender.end() if early == "waits" else early)
    return sent != b"sN"


judge(case, 3)
