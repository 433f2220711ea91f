#!/usr/bin/env python3
"""Writes under locks are dropped, because another node takes those locks during a pause. No call may vouch for the files."""
import fcntl, os, signal, subprocess
from pathlib import Path
from common import judge, say

FAMILIES = fcntl.flock, fcntl.lockf


def fails(call, *arguments):
    try:
        call(*arguments)
        return False
    except OSError:
        return True


def case(cluster):
    here, there = Path(cluster.mounts[4]), Path(cluster.mounts[0])
    (there / "scene").write_bytes(b"saved")
    files = {lock: os.open(here / lock.__name__, os.O_RDWR | os.O_CREAT) for lock in FAMILIES}
    for lock, file in files.items():
        lock(file, fcntl.LOCK_EX)
    for file in files.values():
        os.write(file, b"new")
    cluster.processes[4].send_signal(signal.SIGSTOP)
    for lock in FAMILIES:
        with open(there / lock.__name__, "r+b") as rival:
            lock(rival, fcntl.LOCK_EX)
    cluster.processes[4].send_signal(signal.SIGCONT)
    # The child's copies of the descriptors are closed as it starts, and nobody hears the result.
    subprocess.run(["true"], check=True)
    is_bug, unlocks = False, {lock: fails(lock, file, fcntl.LOCK_UN) for lock, file in files.items()}
    for file in files.values():
        fails(os.close, file)
    for lock in FAMILIES:
        name, failed = lock.__name__, {"unlock": unlocks[lock]}
        if (there / name).read_bytes():
            say(f"{name}: the write was saved before the pause")
            continue
        failed["rename"] = all(fails(os.rename, here / name, here / new) for new in ["scene", "other", "other"])
        failed["fsync"] = failed["rename"] and fails(os.fsync, os.open(here / name, os.O_RDONLY))
        say(f"{name}: failed: {failed}")
        is_bug |= not all(failed.values())
    return is_bug or (there / "scene").read_bytes() != b"saved"


judge(case, 5, "--capacity", "256MiB")
