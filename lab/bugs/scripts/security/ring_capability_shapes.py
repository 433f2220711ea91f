"""Changes through io_uring, by a thread that raises its capabilities after its worker was made, are judged as on a tmpfs.

Needs root. The thread is root, or acts for a user by `setfsuid`. Exits 1 if any outcome differs.
"""
import ctypes, os, struct, subprocess, tempfile
from common import each, judge, say
from ring import Ring, libc

OWNER, OTHER, USER = 60002, 60003, 60004
UNLINK, MKDIR, LINK = 36, 37, 39


def outcomes(top, user):
    def address(path):
        texts.append(ctypes.create_string_buffer(path.encode()))
        return ctypes.addressof(texts[-1])

    os.mkdir(top, 0o755), os.chdir(top)
    for name, mode in ("closed", 0o700), ("sticky", 0o1777), ("sticky/d", 0o755):
        os.mkdir(name), os.chown(name, OWNER, OWNER), os.chmod(name, mode)
    for name in "abce":
        os.mknod(f"sticky/{name}", 0o600), os.chown(f"sticky/{name}", OTHER, OTHER)
    header, full, texts = struct.pack("Ii", 0x20080522, 0), ctypes.create_string_buffer(24), []
    assert libc.capget(header, full) == 0
    none_in_effect = bytes(4) + full.raw[4:12] + bytes(4) + full.raw[16:]
    assert libc.capset(header, none_in_effect) == 0
    ring, seen = Ring(), []
    ring.rename("nothing", "nowhere")
    assert libc.capset(header, full) == 0
    libc.setfsuid(user)
    for capabilities in none_in_effect, full:
        assert libc.capset(header, capabilities) == 0
        seen += [
            ring.call(MKDIR, 0, address("closed/new"), 0o755, 0),
            ring.call(UNLINK, 0, address("sticky/a"), 0, 0),
            ring.rename("sticky/b", "sticky/c"),
            ring.rename("sticky/d", "closed/d"),
            ring.call(LINK, address("sticky/link"), address("sticky/e"), -100, 0),
            *(min(0, ring.open(name, os.O_WRONLY | flags, 0o600)) for name, flags in [("sticky/e", os.O_TRUNC), ("closed/f", os.O_CREAT)]),
        ]
    libc.setfsuid(0), os.chdir("/")
    return seen


def case(cluster):
    with tempfile.TemporaryDirectory() as local:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", local], check=True)
        try:
            # Each has a thread, and so a worker, of its own.
            seen = [[each(lambda top: outcomes(f"{top}/{user}", user), [top])[0] for user in (0, USER)] for top in (local, cluster.mounts[0])]
        finally:
            subprocess.run(["umount", "-l", local])
    say("tmpfs: ", seen[0]), say("larkfs:", seen[1])
    return seen[0] != seen[1]


judge(case, 3, "--capacity", "256MiB")
