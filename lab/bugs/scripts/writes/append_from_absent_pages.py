"""No fault. Two machines append to one log through O_RDWR, each record by one call from a source that has just been
mapped. Recent kernels split such a call at each page that is absent. One descriptor has O_APPEND from `fcntl`, and
the other's calls have RWF_APPEND. Exits 1 if a record is torn."""

import fcntl
import itertools
import mmap
import os
import tempfile
from pathlib import Path

from common import each, say
from mounts import judge

LENGTH, RECORDS = 200_001, 40


def case(cluster):
    def append(node):
        log = os.open(f"{cluster.mounts[node]}/log", os.O_RDWR)
        fcntl.fcntl(log, fcntl.F_SETFL, 0 if node else os.O_APPEND)
        with tempfile.TemporaryFile(buffering=0) as source:
            # Larger writes would make large folios, each of which is mapped at once.
            for _ in range(LENGTH // mmap.PAGESIZE + 1):
                source.write(bytes([node]) * mmap.PAGESIZE)
            for _ in range(RECORDS):
                with mmap.mmap(source.fileno(), LENGTH, prot=mmap.PROT_READ) as record:
                    os.pwritev(log, [record], 0, os.RWF_APPEND if node else 0)
        os.close(log)

    log = Path(cluster.mounts[2], "log")
    log.touch()
    each(append, range(2))
    runs = [len(list(run)) for _, run in itertools.groupby(log.read_bytes())]
    torn = sum(length % LENGTH > 0 for length in runs)
    say(f"the log has {sum(runs)} bytes in {len(runs)} stretches, of which {torn} are not whole records")
    return torn > 0 or sum(runs) != 2 * RECORDS * LENGTH


judge(case, 3)
