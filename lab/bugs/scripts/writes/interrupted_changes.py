#!/usr/bin/env python3
"""Changes wait for a cluster that is out of reach, and their callers handle signals. Is a change that failed not done?"""
import ctypes, os, signal, time
from pathlib import Path
from common import judge, say

libc, PUNCH_HOLE = ctypes.CDLL(None, use_errno=True), 3
# Python itself would repeat a call that has failed with EINTR.
CALLS = {
    "truncate": lambda file: libc.ftruncate(file, ctypes.c_long(0)),
    "punch": lambda file: libc.fallocate(file, PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(5)),
}


def start(call, path):
    if (child := os.fork()) == 0:
        file = os.open(path, os.O_WRONLY)
        signal.signal(signal.SIGALRM, lambda *_: None)
        os.kill(os.getpid(), signal.SIGSTOP)
        signal.setitimer(signal.ITIMER_REAL, 0.5, 0.5)
        os._exit(int(call(file) != 0))
    os.waitpid(child, os.WUNTRACED)
    return child


def case(cluster):
    for name in CALLS:
        Path(cluster.mounts[0], name).write_bytes(b"saved")
    children = {name: start(call, Path(cluster.mounts[0], name)) for name, call in CALLS.items()}
    for index in range(1, 5):
        cluster.processes[index].send_signal(signal.SIGSTOP)
    for child in children.values():
        os.kill(child, signal.SIGCONT)
    time.sleep(12)
    for index in range(1, 5):
        cluster.processes[index].send_signal(signal.SIGCONT)
    has_failed = {name: os.waitpid(child, 0)[1] != 0 for name, child in children.items()}
    time.sleep(6)
    is_changed = {name: Path(cluster.mounts[1], name).read_bytes() != b"saved" for name in CALLS}
    say(f"failed: {has_failed}; changed: {is_changed}")
    return any(has_failed[name] == is_changed[name] for name in CALLS)


judge(case, 5, "--capacity", "256MiB")
