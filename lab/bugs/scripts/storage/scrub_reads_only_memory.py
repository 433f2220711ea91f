"""A fragment rots on the device, beneath a page cache that has a sound copy. The scrub must find that. It must also
leave the cache as it is: it may neither evict a store's pages, nor bring them in."""

import os
import re

from common import run, say
from fleet import judge

MARK = b"MARKMARK"
WITNESS_BYTES = 2 << 20


def cached_bytes(path):
    return int(run("fincore", "--bytes", "--noheadings", "--output=RES", path)[1])


def evict(path):
    with open(path, "rb") as file:
        os.fsync(file.fileno()), os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def cached_around_two_passes(c, warm, cold):
    """The host may empty its cache too. That shows in two files which no node uses, read before and after `warm`."""
    witnesses = [c.disk(0) / name for name in ("older", "newer")]
    for path in witnesses:
        path.write_bytes(os.urandom(WITNESS_BYTES))
    while True:
        for path in cold, warm, *witnesses:
            evict(path)
        for path in witnesses[0], warm, witnesses[1]:
            path.read_bytes()
        before = cached_bytes(warm), cached_bytes(cold)
        goal = {it: c.meters(it)["repair_scrubbed_bytes_total"] + (4 << 20) for it in (0, 1)}
        assert c.wait(lambda goal=goal: all(c.meters(it)["repair_scrubbed_bytes_total"] >= goal[it] for it in goal), 60)
        after = cached_bytes(warm), cached_bytes(cold)
        say("cached before two passes:", before, "and after:", after)
        if after[0] >= before[0] / 2 > 0 or all(cached_bytes(it) == WITNESS_BYTES for it in witnesses):
            return before, after
        say("the host has evicted the witnesses, so those passes show nothing")


def case(c):
    c.boot(range(3))
    with open(f"{c.mounts[0]}/scene", "wb") as file:
        file.write(b"".join(MARK + os.urandom(1016) for _ in range(2048))), file.flush(), os.fsync(file.fileno())
    assert c.wait(lambda: all(c.meters(it).get("repair_scrubbed_bytes_total") for it in range(3)), 60)
    warm, cold, rotten = (c.disk(it) / "data/fragments" for it in range(3))
    before, after = cached_around_two_passes(c, warm, cold)
    if after[0] < before[0] / 2 or after[1] > before[0] / 2:
        return True

    rotten.read_bytes()
    with open(c.home / "2.img", "r+b", 0) as file:
        for found in list(re.finditer(MARK, file.read()))[::50]:
            os.pwrite(file.fileno(), b"X", found.start())
        os.fsync(file.fileno())
    return not c.wait(lambda: c.meters(2).get("store_damaged_reads_total"), 60)


judge(case, 3, "--capacity", "64MiB", "--scrub-period", "2", volume="96M")
