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
    "chmod": lambda file: libc.fchmod(file, 0o600),
    "copy": lambda file: libc.copy_file_range(
        file, ctypes.byref(ctypes.c_long(0)), file, ctypes.byref(ctypes.c_long(3)), ctypes.c_long(2), 0) != 2,
}


def start(call, path):
    if (child := os.fork()) == 0:
        file = os.open(path, os.O_RDWR)
        signal.signal(signal.SIGALRM, lambda *_: None)
        os.kill(os.getpid(), signal.SIGSTOP)
        signal.setitimer(signal.ITIMER_REAL, 0.5, 0.5)
        os._exit(int(call(file) != 0))
    os.waitpid(child, os.WUNTRACED)
    return child


def case(cluster):
    for name in CALLS:
        Path(cluster.mounts[0], name).write_bytes(b"saved")
        Path(cluster.mounts[0], name).chmod(0o644)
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
    paths = {name: Path(cluster.mounts[1], name) for name in CALLS}
    is_changed = {name: it.read_bytes() != b"saved" or it.stat().st_mode & 0o777 == 0o600 for name, it in paths.items()}
    say(f"failed: {has_failed}; changed: {is_changed}")
    return any(has_failed[name] == is_changed[name] for name in CALLS)


judge(case, 5, "--capacity", "256MiB")
