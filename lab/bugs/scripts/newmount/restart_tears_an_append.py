"""Two machines append short records to shared logs by `RWF_APPEND`, while `larkfs restart` renews the node of one.
Every record must be whole, and there once. The control leaves the restarts out."""

import multiprocessing
import os
import re
import time
from pathlib import Path

from common import say
from mounts import IS_CONTROL, judge, restart

LOGS, RECORD_BYTES = 10, 3000


def record(writer, number):
    return b"<%d %8d" % (writer, number) + b"ab"[writer : writer + 1] * (RECORD_BYTES - 12) + b">"


def append(path, writer, stop, count):
    file = os.open(path, os.O_WRONLY)
    while not stop.is_set() and count.value < 500:
        assert os.pwritev(file, [record(writer, count.value)], 0, os.RWF_APPEND) == RECORD_BYTES
        count.value += 1
        time.sleep(0.002)
    os.close(file)


def one_round(cluster, has_restart):
    stop, counts, programs = multiprocessing.Event(), {}, []
    for log in range(LOGS):
        Path(cluster.mounts[2], f"log{log}").write_bytes(b"")
        for writer in (0, 1):
            counts[log, writer] = count = multiprocessing.Value("i")
            programs.append(
                multiprocessing.Process(target=append, args=(f"{cluster.mounts[writer]}/log{log}", writer, stop, count))
            )
            programs[-1].start()
    for _ in range(3):
        time.sleep(0.3)
        if has_restart:
            restart(cluster, 0)
    stop.set()
    assert [it.join() or it.exitcode for it in programs] == [0] * len(programs)
    for log in range(LOGS):
        found = Path(cluster.mounts[2], f"log{log}").read_bytes()
        wanted = sorted(record(writer, it) for writer in (0, 1) for it in range(counts[log, writer].value))
        if sorted(pieces := re.findall(rb"<[^<>]*>?|[^<>]+>?", found)) != wanted:
            torn = [(it[:11], len(it)) for it in pieces if len(it) != RECORD_BYTES]
            say(
                f"log{log} has {len(found)} of {len(wanted) * RECORD_BYTES} bytes; the starts and lengths of torn pieces: {torn[:6]}"  # noqa: E501
            )
            return True


def case(cluster):
    has_restart = not IS_CONTROL
    end, rounds = time.time() + (120 if has_restart else 40), 0
    while time.time() < end and not (is_broken := one_round(cluster, has_restart)):
        rounds += 1
    say(rounds, "rounds were right")
    return bool(is_broken)


judge(case, 3)
