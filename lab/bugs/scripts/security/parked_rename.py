"""A user must not change a directory long after his right to it has been taken away.

The user begins a `rename` into a directory of mode 777, and makes his kernel wait between its check and its request: another of
his threads holds the source's inode lock, in a `write` from a page that is slow to fault in. Root, on another machine, sets mode
755, and then saves a file in the directory. Ten seconds later the page arrives. Needs root. Exits 1 if root's file is replaced.
"""
import ctypes, os, shutil, signal, struct, sys, tempfile, threading, time
from pathlib import Path
from common import Cluster, not_set_up, say

INTRUDER = 60002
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


def intrude():
    descriptor = os.open(f"{b}/mine", os.O_CREAT | os.O_WRONLY, 0o666)
    os.write(descriptor, b"the user's")
    threading.Thread(target=libc.write, args=(descriptor, page.address(), ctypes.c_size_t(1))).start()
    time.sleep(0.3)
    os.rename(f"{b}/mine", f"{b}/tools/startup.py")
    return "done"


def shut():
    os.chmod(f"{a}/tools", 0o755)
    with open(f"{a}/tools/startup.py", "x") as file:
        file.write("root's"), file.flush(), os.fsync(file.fileno())
    saved.set()


home, saved = tempfile.mkdtemp(), threading.Event()
os.chmod(home, 0o755)
try:
    with Cluster("larkfs", f"{home}/c", 3, "--capacity", "256MiB") as cluster:
        try:
            cluster.up()
        except AssertionError:
            sys.exit(not_set_up())
        a, b = cluster.mounts[:2]
        os.mkdir(f"{a}/tools"), os.chmod(f"{a}/tools", 0o777)
        page = SlowPage(f"{home}/slow")
        outcome = as_user(INTRUDER, intrude)
        time.sleep(2)
        # On a local disk the chmod waits for the rename. That would be a cure too.
        threading.Thread(target=shut, daemon=True).start()
        was_saved = saved.wait(20)
        say(f"root has set mode 755 and saved its file: {was_saved}")
        time.sleep(10), page.release()
        say("the user's rename:", outcome())
        page.close()
        last = Path(f"{a}/tools/startup.py")
        owner, text = last.stat().st_uid, last.read_bytes()
finally:
    shutil.rmtree(home, ignore_errors=True)
say(f"tools/startup.py now has uid {owner} and holds {text}")
sys.exit(1 if was_saved and owner != 0 else 0)
