"""A call through io_uring has the capabilities of the thread that submits it, and not those that its worker thread was made with.

Needs root. Exits 1 if a rename into another user's directory is refused after the caller has raised its capabilities again.
"""
import ctypes, os, struct
from common import judge, say
from ring import Ring, libc

USER = 60002


def case(cluster):
    os.chdir(cluster.mounts[0]), os.mknod("mine"), os.mkdir("theirs", 0o755), os.chown("theirs", USER, USER)
    header, full = struct.pack("Ii", 0x20080522, 0), ctypes.create_string_buffer(24)
    assert libc.capget(header, full) == 0
    none_in_effect = bytes(4) + full.raw[4:12] + bytes(4) + full.raw[16:]
    ring, allowed = Ring(), []
    for capabilities in (none_in_effect, full):
        assert libc.capset(header, capabilities) == 0
        allowed.append(ring.rename("mine", "theirs/mine"))
    os.chdir("/")
    say("allowed without and with capabilities:", allowed)
    return 2 if allowed[0] else not allowed[1]


judge(case, 3, "--capacity", "256MiB")
