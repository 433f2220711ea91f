"""Enough of io_uring to rename or create a file. The kernel hands each such call to a worker thread."""
import ctypes, mmap, struct
from kernel_cases import PAGE, libc


class Ring:
    def __init__(self):
        given, long = ctypes.create_string_buffer(120), ctypes.c_long
        self.fd = libc.syscall(long(425), long(1), given)
        assert self.fd >= 0, "no io_uring"
        words = struct.unpack("30I", given.raw)
        self.sent, self.done, self.count = words[10:18], words[20:28], 0
        self.rings, self.entry = mmap.mmap(self.fd, PAGE), mmap.mmap(self.fd, 64, offset=0x10000000)

    def rename(self, old, new):
        old, new = ctypes.create_string_buffer(old.encode()), ctypes.create_string_buffer(new.encode())
        return self.call(35, ctypes.addressof(new), ctypes.addressof(old), -100, 0) == 0

    def open(self, path, flags, mode):
        """Returns a descriptor, or an error as a negative number."""
        path = ctypes.create_string_buffer(path.encode())
        return self.call(18, 0, ctypes.addressof(path), mode, flags)

    def call(self, opcode, *arguments):
        return self.submit(struct.pack("BBHiQQiI32x", opcode, 0, 0, -100, *arguments))

    def submit(self, entry):
        self.entry[:], long = entry, ctypes.c_long
        struct.pack_into("I", self.rings, self.sent[1], self.count + 1)
        assert libc.syscall(long(426), long(self.fd), long(1), long(1), long(1), None, long(0)) == 1
        # Any stop, as by a tracer, ends that call's wait early, and it still returns how many it has submitted.
        while struct.unpack_from("I", self.rings, self.done[1])[0] == self.count:
            libc.syscall(long(426), long(self.fd), long(0), long(1), long(1), None, long(0))
        result = struct.unpack_from("i", self.rings, self.done[5] + 16 * (self.count % 2) + 8)[0]
        self.count += 1
        struct.pack_into("I", self.rings, self.done[0], self.count)
        return result
