"""Two machines have a page, and store to the same bytes before either has saved. Nothing tells which came later.

Exits 1 unless the file holds the last store that `msync` has confirmed.
With `killed`, the first store is that of a job which is then killed.
"""

import mmap
import os
import signal
import sys
from pathlib import Path

from common import judge, say


def is_saved(mapping):
    try:
        mapping.flush()
    except OSError:
        return False
    return True


def mapped(path):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    assert mapping[:3] == b"old"
    return mapping


def both_save(here, there, is_later_first):
    """Returns the confirmed stores, in the order in which they were made."""
    stores = {b"one": mapped(here), b"two": mapped(there)}
    for value, mapping in stores.items():
        mapping[:3] = value
    saved = {value for value in sorted(stores, reverse=is_later_first) if is_saved(stores[value])}
    return sorted(saved)


def earlier_saves_first(here, there):
    return both_save(here, there, False)


def later_saves_first(here, there):
    return both_save(here, there, True)


def earlier_is_killed(here, there):
    """The job ends only after the second run has stored, as a child does whose shell has been reaped."""
    later, (reports, report) = mapped(there), os.pipe()
    if not (job := os.fork()):
        earlier = mapped(here)
        earlier[:3] = b"one"
        os.write(report, b"."), signal.pause()
    os.read(reports, 1)
    assert later[:3] == b"old"
    later[:3] = b"two"
    os.kill(job, signal.SIGKILL), os.waitpid(job, 0)
    return [b"two"] if is_saved(later) else [b"one"]


def case(cluster):
    shows = False
    for order in [earlier_is_killed] if sys.argv[1:] else [earlier_saves_first, later_saves_first]:
        here, there, third = (Path(it, order.__name__) for it in cluster.mounts)
        third.write_bytes(b"old old old ")
        confirmed = order(here, there)
        found = third.read_bytes()[:3]
        say(f"{order.__name__}: {confirmed} were confirmed, and the file holds {found}")
        shows |= confirmed[-1:] != [found]
    return shows


judge(case, 3, "--capacity", "256MiB")
