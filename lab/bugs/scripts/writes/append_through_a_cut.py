"""A machine is cut off as it appends with RWF_APPEND and RWF_DSYNC. Another appends to that log meanwhile, and saves.
With `moved` the first has instead made two appends before the cut, of which only the second has RWF_APPEND.
Exits 1 if a line is missing whose save has succeeded."""

import os
import sys
from pathlib import Path

from common import say
from kernel_cases import save
from mounts import Program
from studio import cut_off, judge

FIRST, SECOND, OTHER = b"the first line\n", b"the second line\n", b"other\n"
IS_MOVED = "moved" in sys.argv


def case(cluster):
    here, there, third = (f"{mount}/log" for mount in cluster.mounts)
    save(third, b"")
    job, flags = Program(), os.RWF_APPEND | (0 if IS_MOVED else os.RWF_DSYNC)
    second = f"os.pwritev(log, [{SECOND}], 0, {flags})"
    job(f"log, plain = os.open('{here}', os.O_WRONLY), os.open('{here}', os.O_WRONLY | os.O_APPEND)")
    first = f"os.write(plain, {FIRST}), {second}" if IS_MOVED else f"os.pwritev(log, [{FIRST}], 0, {flags}),"
    assert job(first)[0] == len(FIRST), "the first append has failed"
    with cut_off(cluster, 0):
        job.begin("None" if IS_MOVED else second)
        save(there, OTHER, flags=os.O_APPEND)
    appended, saved = job.end(60), job("os.fsync(plain), os.fsync(log)", 60)
    lines = Path(third).read_bytes().splitlines(keepends=True)
    say(f"the job's calls gave {appended} and {saved}, and the log has {lines}")
    if IS_MOVED and saved == "EIO":
        return OTHER not in lines
    return sorted(lines) != [OTHER, FIRST, SECOND]


judge(case, 3)
