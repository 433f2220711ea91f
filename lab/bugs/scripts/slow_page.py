"""A page that takes as long to fault in as its owner likes."""
import ctypes, os, signal, struct, sys
from common import not_set_up

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [ctypes.c_void_p, ctypes.c_size_t] + [ctypes.c_int] * 3 + [ctypes.c_long]


class SlowPage:
    """A FUSE file whose reads wait until `release`. Any user can mount such a thing with fusermount3."""

    def __init__(self, place, user):
        os.mkdir(place)
        self.place, device, (held, self.gate) = place, os.open("/dev/fuse", os.O_RDWR), os.pipe()
        options = f"fd={device},rootmode=40000,user_id={user},group_id={user}"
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
