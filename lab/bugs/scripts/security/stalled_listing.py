"""A right that has been taken away must not come back when a listing is taken in late.

A user lists a directory into a buffer whose page is slow to fault in. Meanwhile root, on another machine, sets mode 700 on the
subdirectories, and only then puts a secret in each. The page arrives, and the user tries to read the secrets.
Needs root. Exits 1 if he can.
"""
import ctypes, os, shutil, signal, struct, sys, tempfile, threading, time
from pathlib import Path
from common import Cluster, not_set_up, say

INTRUDER, TRIES, ROUNDS = 60002, 200, 5
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [ctypes.c_void_p, ctypes.c_size_t] + [ctypes.c_int] * 3 + [ctypes.c_long]


class SlowPage:
    """A FUSE file whose reads wait until `release`. Any user can mount such a thing with fusermount3."""

    def __init__(self, place):
        os.mkdir(place)
        self.place, device, (held, self.gate) = place, os.open("/dev/fuse", os.O_RDWR), os.pipe()
        options = f"fd={device},rootmode=40000,user_id={INTRUDER},group_id={INTRUDER}"
        if libc.mount(b"slow", place.encode(), b"fuse", 6, options.encode()):
            sys.exit(not_set_up())
        self.server = os.fork()
        while not self.server:
            request = os.read(device, 1 << 21)
            _, call, unique, node = struct.unpack_from("IIQQ", request)
            attr = lambda it: struct.pack("6Q10I", it, 1 << 16, 0, 0, 0, 0, 0, 0, 0, 0o40755 if it == 1 else 0o100644, 1, *[0] * 5)
            if call == 15:
                os.read(held, 1), os.write(self.gate, b".")
            answers = {26: struct.pack("4I2HI", 7, 31, 0, 0, 0, 0, 4096) + bytes(40), 14: bytes(16), 18: b"", 25: b"",
                       1: struct.pack("4Q2I", 2, 0, 999, 999, 0, 0) + attr(2), 3: struct.pack("Q2I", 999, 0, 0) + attr(node),
                       15: bytes(struct.unpack_from("I", request + bytes(20), 56)[0] if call == 15 else 0)}
            if call not in (2, 36, 42):
                body = answers.get(call, b"")
                os.write(device, struct.pack("IiQ", 16 + len(body), 0 if call in answers else -38, unique) + body)
        os.close(device)

    def address(self):
        return ctypes.c_void_p(libc.mmap(None, 1 << 16, 3, 2, os.open(f"{self.place}/file", os.O_RDONLY), 0))

    def release(self):
        os.write(self.gate, b".")

    def close(self):
        os.kill(self.server, signal.SIGKILL), os.waitpid(self.server, 0), libc.umount2(self.place.encode(), 2)


def as_user(uid, work):
    """Runs `work` in a child. Returns a function that waits for its result."""
    ours, theirs = os.pipe()
    if not (child := os.fork()):
        try:
            os.setgroups([]), os.setgid(uid), os.setuid(uid)
            result = work()
        except OSError as error:
            result = error.strerror
        os.write(theirs, str(result).encode()), os._exit(0)
    os.close(theirs)
    return lambda: (os.read(ours, 4096).decode(), os.waitpid(child, 0), os.close(ours))[0]


def one_round(a, b, top):
    # A listing brings the attributes of those subdirectories that are in its own shard. Only such are kept.
    os.mkdir(f"{a}/{top}")
    names, shard = [], lambda path: os.stat(path).st_ino >> 38
    for name in (f"d{number}" for number in range(TRIES) if len(names) < 3):
        os.mkdir(path := f"{a}/{top}/{name}")
        names.append(name) if shard(path) == shard(f"{a}/{top}") else os.rmdir(path)
    page = SlowPage(f"{home}/{top}")

    def intrude():
        listing, read = os.open(f"{b}/{top}", os.O_RDONLY), []
        libc.getdents64(listing, page.address(), ctypes.c_size_t(1 << 15))
        for name in names:
            try:
                read.append(Path(f"{b}/{top}/{name}/secret").read_text())
            except PermissionError:
                pass
        return read

    def shut():
        for name in names:
            os.chmod(f"{a}/{top}/{name}", 0o700)
        for name in names:
            Path(f"{a}/{top}/{name}/secret").write_text(f"secret of {name}")

    outcome = as_user(INTRUDER, intrude)
    time.sleep(1)
    # A cure may make the chmod wait for the listing. The round then proves nothing, and passes.
    (shutting := threading.Thread(target=shut)).start()
    shutting.join(20), time.sleep(2), page.release()
    read = outcome()
    shutting.join(), page.close()
    say(f"in directories of mode 700, the user has read: {read}")
    return "secret of" in read


os.umask(0o022)
home = tempfile.mkdtemp()
os.chmod(home, 0o755)
try:
    with Cluster("larkfs", f"{home}/c", 3, "--capacity", "256MiB") as cluster:
        try:
            cluster.up()
        except AssertionError:
            sys.exit(not_set_up())
        leaks = sum(one_round(*cluster.mounts[:2], f"top-{number}") for number in range(ROUNDS))
finally:
    shutil.rmtree(home, ignore_errors=True)
say(f"secrets were read in {leaks} of {ROUNDS} rounds")
sys.exit(1 if leaks else 0)
