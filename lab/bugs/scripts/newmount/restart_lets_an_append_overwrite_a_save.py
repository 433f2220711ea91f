"""One machine appends saved records to shared logs. Another appends by `RWF_APPEND` (with `aio`: by `O_APPEND` and
AIO), while `larkfs restart` renews its node. No saved record may be overwritten. The control leaves the restarts
out."""

import ctypes
import multiprocessing
import os
import struct
import sys
import time
from pathlib import Path

from common import say
from mounts import IS_CONTROL, judge, restart

LOGS, RECORD_BYTES, RECORDS_MAX = 6, 32, 5000
IO_SETUP, IO_GETEVENTS, IO_SUBMIT = (206, 208, 209) if os.uname().machine == "x86_64" else (0, 4, 2)


def record(writer, number):
    return (b"machine %d, line %d" % (writer, number)).ljust(RECORD_BYTES - 1) + b"\n"


def appender(path, writer):
    if writer == 1:
        file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC)
        return lambda data: os.write(file, data)
    if "aio" not in sys.argv:
        file = os.open(path, os.O_WRONLY)
        return lambda data: os.pwritev(file, [data], 0, os.RWF_APPEND)
    file, call, context = os.open(path, os.O_WRONLY | os.O_APPEND), ctypes.CDLL(None).syscall, ctypes.c_ulong()
    assert call(IO_SETUP, 1, ctypes.byref(context)) == 0

    def append(data):
        buffer, event, one = ctypes.create_string_buffer(data), ctypes.create_string_buffer(32), ctypes.c_long(1)
        request = ctypes.create_string_buffer(
            struct.pack("QIIHhIQQqQII", 0, 0, 0, 1, 0, file, ctypes.addressof(buffer), len(data), 0, 0, 0, 0)
        )
        assert (
            call(IO_SUBMIT, context, one, ctypes.byref(ctypes.pointer(request)))
            == call(IO_GETEVENTS, context, one, one, event, None)
            == 1
        )
        return struct.unpack("QQqq", event)[2]

    return append


def keep_appending(path, writer, stop, count):
    append = appender(path, writer)
    while not stop.is_set() and count.value < RECORDS_MAX:
        assert append(record(writer, count.value)) == RECORD_BYTES
        count.value += 1
        time.sleep(0.002)


def one_round(cluster, has_restart):
    stop, counts, programs = multiprocessing.Event(), {}, []
    for log in range(LOGS):
        Path(cluster.mounts[2], f"log{log}").write_bytes(b"")
        for writer in (0, 1):
            counts[log, writer] = count = multiprocessing.Value("i")
            programs.append(
                multiprocessing.Process(
                    target=keep_appending, args=(f"{cluster.mounts[writer]}/log{log}", writer, stop, count)
                )
            )
            programs[-1].start()
    time.sleep(0.5)
    if has_restart:
        restart(cluster, 0)
    stop.set()
    assert [it.join() or it.exitcode for it in programs] == [0] * len(programs)
    losses = 0
    for log in range(LOGS):
        found = set(Path(cluster.mounts[2], f"log{log}").read_bytes().splitlines(True))
        if missing := {record(writer, it) for writer in (0, 1) for it in range(counts[log, writer].value)} - found:
            say(
                f"log{log} has {len(found)} records, and lacks the confirmed",
                [it.decode().strip() for it in sorted(missing)],
            )
            losses += 1
    return losses > 0


def case(cluster):
    for number in range(1, 21):  # noqa: B007
        if is_broken := one_round(cluster, not IS_CONTROL):
            break
    say("rounds:", number)
    return is_broken


judge(case, 3)
