"""As append_races_truncation.py, but the program that loads is being traced, so the guard cannot make it repeat a load.

Exits 1 if it gets SIGBUS within 20 s.
"""
import os, signal, time
from pathlib import Path
from append_races_truncation import LIBC, append, load, start, truncate
from common import judge, say

FILES, TRACE_ME = 4, 0


def traced_load(path):
    LIBC.ptrace(TRACE_ME, 0, None, None)
    load(path)


def case(cluster):
    others, loaders, has_signal, end = [], [], False, time.time() + 20
    for number in range(FILES):
        here, there = (f"{mount}/file-{number}" for mount in cluster.mounts[:2])
        Path(here).write_bytes(b"a" * 6000)
        others += [start(append, here), start(truncate, there)]
        loaders += [start(traced_load, here) for _ in range(2)]
    while time.time() < end and not has_signal:
        time.sleep(0.05)
        stops = (os.waitid(os.P_PID, pid, os.WSTOPPED | os.WNOHANG) for pid in loaders)
        has_signal = any(it and it.si_status == signal.SIGBUS for it in stops)
    for pid in others + loaders:
        os.kill(pid, signal.SIGKILL)
    say("a load got SIGBUS" if has_signal else "no load got SIGBUS")
    return has_signal


judge(case, 3, "--capacity", "256MiB")
