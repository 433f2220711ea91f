"""A job reads with `O_DIRECT` into a mapping. While those pages are pinned, something makes Linux drop them.
The input comes from a mount whose node is paused. Each argument names one such thing, and may end with `+saved`:
the mapping is then saved first, so that the pinned pages are clean.

Exits 1 if `read` and `fsync` succeed, and the file lacks some of the input.
That is not judged if a starved host has made the job's own node lose its lease, which is L13.
"""

import os
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

from common import Cluster, say
from kernel_cases import PAGE, contents, save
from mounts import Program, judge

SIZE = 16 * PAGE
LATE_SECONDS = 6


def write_and_wait(path: str) -> None:
    """The input lands long after another machine has had the pages dropped."""
    save(path, b"w", SIZE)
    time.sleep(LATE_SECONDS)


DROPS: dict[str, Callable[[str, str], object]] = {
    "cut": lambda here, _: os.truncate(here, SIZE + 100),
    "lengthened": lambda here, _: os.truncate(here, 3 * SIZE),
    "written": lambda here, _: save(here, b"w"),
    "late": lambda _, there: write_and_wait(there),
}


def awaits_answer(process: int) -> bool:
    return Path(f"/proc/{process}/wchan").read_text().startswith(("request_wait_answer", "fuse"))


def is_lost(cluster: Cluster, name: str) -> bool:
    (here, there, source), sources_node = (f"{it}/{name}" for it in cluster.mounts), cluster.processes[2].pid
    assert cluster.wait(lambda: all(map(cluster.is_ok, range(3)))), "the cluster has not recovered"
    save(f"{source}.input", b"n" * SIZE)
    save(here, b"o" * 2 * SIZE)
    job, lapses = Program(), cluster.meters(0).get("mount_recoveries_total")
    job(f"file = os.open('{here}', os.O_RDWR); pages = mmap.mmap(file, {SIZE}); len(pages[:])")
    job(f"source = os.open('{source}.input', os.O_RDONLY | os.O_DIRECT); os.fstat(source)")
    os.kill(sources_node, signal.SIGSTOP)
    os.waitpid(sources_node, os.WUNTRACED)
    job.begin("os.preadv(source, [pages], 0)")
    assert cluster.wait(lambda: awaits_answer(job.process.pid)), "the read has not begun"
    drop, _, is_saved = name.partition("+")
    if is_saved:
        save(here, b"")
    DROPS[drop](here, there)
    os.kill(sources_node, signal.SIGCONT)
    read, synced = job.end(), job("os.fsync(file)")
    arrived = contents(there, 0, SIZE).count(b"n")
    say(f"{name}: the read gives {read} and fsync {synced}, and {arrived} of {SIZE} bytes have arrived")
    has_lapsed = cluster.meters(0).get("mount_recoveries_total") != lapses
    return (read, synced) == (SIZE, None) and arrived < SIZE and not has_lapsed


judge(lambda cluster: [name for name in sys.argv[1:] if is_lost(cluster, name)] != [], 3)
