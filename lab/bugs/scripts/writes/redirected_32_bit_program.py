"""No fault. A shell redirects the output of a 32-bit program, which writes many lines.
Exits 1 if its machine makes a commit for most of them."""

import platform
import struct
import sys
import tempfile
from pathlib import Path

from common import run, say
from mounts import judge

LINES, LINE_BYTES, BASE, HEADER_BYTES = 300, 80, 0x8048000, 52 + 32
EAX, ECX, EDX, EBX, ESI = 0, 1, 2, 3, 6
CALL, DECREMENT_ESI, JUMP_UNLESS_ZERO = b"\xcd\x80", b"\x4e", b"\x75"


def load(register, value):
    return struct.pack("<BI", 0xB8 + register, value)


def program():
    write = load(EAX, 4) + load(EBX, 1) + load(ECX, BASE) + load(EDX, LINE_BYTES) + CALL + DECREMENT_ESI
    code = load(ESI, LINES) + write + JUMP_UNLESS_ZERO + struct.pack("b", -len(write) - 2)
    code += load(EAX, 1) + load(EBX, 0) + CALL
    size = HEADER_BYTES + len(code)
    header = struct.pack("<7s9xHHIIIIIHHH6x", b"\x7fELF\1\1\1", 2, 3, 1, BASE + HEADER_BYTES, 52, 0, 0, 52, 32, 1)
    return header + struct.pack("<8I", 1, 0, BASE, BASE, size, size, 5, 4096) + code


def case(cluster):
    log, before = Path(cluster.mounts[0], "log"), cluster.meters(0).get("client_commits_total", 0)
    said = run("bash", "-c", f"{path} > {log}")
    assert said == (0, "") and log.stat().st_size == LINES * LINE_BYTES, said
    commits = cluster.meters(0)["client_commits_total"] - before
    say(f"{LINES} writes took {commits:.0f} commits")
    return commits > LINES / 2


with tempfile.TemporaryDirectory() as home:
    (path := Path(home, "writer")).write_bytes(program())
    path.chmod(0o755)
    if run(path)[0] != 0:
        say(f"this {platform.machine()} kernel runs no 32-bit x86 program, so it cannot have the bug")
        sys.exit(0)
    judge(case, 3)
