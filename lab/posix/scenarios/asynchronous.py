"""One call at a time through AIO or io_uring. Each raises OSError as the plain call would."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import struct
import sys

_libc = ctypes.CDLL(None, use_errno=True)
_libc.syscall.restype = ctypes.c_long
_AIO_SETUP, _AIO_DESTROY, _AIO_EVENTS, _AIO_SUBMIT = {"x86_64": (206, 207, 208, 209), "aarch64": (0, 1, 4, 2)}[os.uname().machine]
_RING_SETUP, _RING_ENTER = 425, 426
_AIO_WRITE, _AIO_WRITE_VECTORS = 1, 8
_RING_OPEN, _RING_READ, _RING_WRITE, _RING_WRITE_VECTORS, _RING_TRUNCATE = 18, 22, 23, 2, 55
_USERFAULTFD = {"x86_64": 323, "aarch64": 282}[os.uname().machine]
_FAULTS_API, _FAULTS_REGISTER, _FAULTS_COPY = 0xC018AA3F, 0xC020AA00, 0xC028AA03


def _checked(result, error=None):
    if result < 0:
        raise OSError(error or -result, os.strerror(error or -result))
    return result


def _call(*arguments):
    result = _libc.syscall(*map(ctypes.c_long, arguments))
    return _checked(result, ctypes.get_errno())


class HeldBytes:
    """Bytes whose page comes only at `release`. The kernel has placed a write of them by the time that it waits for that."""

    def __init__(self, data):
        self.data, self.size = data, len(data)
        self.faults = _call(_USERFAULTFD, os.O_CLOEXEC)
        self.memory = mmap.mmap(-1, mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
        self.address = ctypes.addressof(ctypes.c_char.from_buffer(self.memory))
        fcntl.ioctl(self.faults, _FAULTS_API, struct.pack("3Q", 0xAA, 0, 0))
        fcntl.ioctl(self.faults, _FAULTS_REGISTER, struct.pack("4Q", self.address, mmap.PAGESIZE, 1, 0))

    def await_use(self):
        os.read(self.faults, 32)

    def release(self):
        page = ctypes.create_string_buffer(self.data, mmap.PAGESIZE)
        fcntl.ioctl(self.faults, _FAULTS_COPY, struct.pack("5Q", self.address, ctypes.addressof(page), mmap.PAGESIZE, 0, 0))
        os.close(self.faults)


def can_be_overtaken(directory):
    """Whether another machine's save returns beside a write through `O_WRONLY` that is held.

    It waits if that goes through the pages, as it does where the node's trial of io_uring has failed.
    """
    path, is_there = f"{directory}/trial", ctypes.create_string_buffer(1)
    with open(path, "wb", 0) as writer, open(path, "rb", 0) as reader:
        writer.write(bytes(mmap.PAGESIZE))
        with mmap.mmap(reader.fileno(), 0, mmap.MAP_PRIVATE) as page:
            start = ctypes.c_char.from_buffer(page)
            _checked(_libc.mincore(ctypes.byref(start), ctypes.c_size_t(1), is_there), ctypes.get_errno())
            del start
    os.unlink(path)
    if is_cached := is_there.raw[0] & 1:
        print("SKIPPED a held write: write-only handles are cached on this kernel", file=sys.stderr)
    return not is_cached


class _Buffer:
    """With no data, it is a page that cannot be read. For a list, it is a table of the parts."""

    def __init__(self, data):
        self.is_table = isinstance(data, list)
        if isinstance(data, HeldBytes):
            self.address, self.size = data.address, data.size
            return
        if self.is_table:
            self.parts = [_Buffer(part) for part in data]
        self.memory = ctypes.create_string_buffer(
            b"".join(struct.pack("QQ", it.address, it.size) for it in self.parts) if self.is_table else data or b"")
        self.address, self.size = (ctypes.addressof(self.memory), len(data)) if data else (8, 4096)


def through_aio(*requests):
    """Submits them in one call, and returns their results. Each has flags, a command, a descriptor, an address, a length and an offset."""
    context, events = ctypes.c_ulong(), ctypes.create_string_buffer(32 * len(requests))
    blocks = [ctypes.create_string_buffer(struct.pack("Q4xIH2xIQQq16x", number, *it)) for number, it in enumerate(requests)]
    table = (ctypes.c_void_p * len(blocks))(*map(ctypes.addressof, blocks))
    _call(_AIO_SETUP, len(blocks), ctypes.addressof(context))
    try:
        _call(_AIO_SUBMIT, context.value, len(blocks), ctypes.addressof(table))
        _call(_AIO_EVENTS, context.value, len(blocks), len(blocks), ctypes.addressof(events), 0)
    finally:
        _call(_AIO_DESTROY, context.value)
    return [_checked(result) for _, result in sorted(struct.iter_unpack("Q8xq8x", events.raw))]


def aio_writes(descriptor, writes):
    """Submits several writes in one call, each given by its data, offset and flags. Returns their results."""
    buffers, requests = [_Buffer(data) for data, _, _ in writes], []
    for buffer, (_, offset, flags) in zip(buffers, writes):
        command = _AIO_WRITE_VECTORS if buffer.is_table else _AIO_WRITE
        requests.append((flags, command, descriptor, buffer.address, buffer.size, offset))
    return through_aio(*requests)


def aio_write(descriptor, data, offset, flags=0):
    return aio_writes(descriptor, [(data, offset, flags)])[0]


def _through_ring(operation, descriptor, offset=0, address=0, length=0, flags=0):
    terms = ctypes.create_string_buffer(120)
    ring = _call(_RING_SETUP, 1, ctypes.addressof(terms))
    try:
        (tail_at,), (results_at,) = struct.unpack_from("I", terms, 44), struct.unpack_from("I", terms, 100)
        with mmap.mmap(ring, mmap.PAGESIZE) as queues, mmap.mmap(ring, 64, offset=0x10000000) as entry:
            struct.pack_into("B3xiQQII", entry, 0, operation, descriptor, offset, address, length, flags)
            struct.pack_into("I", queues, tail_at, 1)
            _call(_RING_ENTER, ring, 1, 1, 1, 0, 0)
            # A call that has submitted something reports no interruption of its wait, as by a tracer.
            while struct.unpack_from("I", queues, *struct.unpack_from("I", terms, 84)) == (0,):
                with contextlib.suppress(InterruptedError):
                    _call(_RING_ENTER, ring, 0, 1, 1, 0, 0)
            return _checked(struct.unpack_from("8xi", queues, results_at)[0])
    finally:
        os.close(ring)


class LastingRing:
    """A ring that keeps its old entries, as those of real programs do."""
    READ, READ_VECTORS, WRITE, BY_WORKER = _RING_READ, 1, _RING_WRITE, 1 << 4

    def __init__(self, slots=8):
        terms = ctypes.create_string_buffer(120)
        self.ring, self.slots, self.sent, self.ended = _call(_RING_SETUP, slots, ctypes.addressof(terms)), slots, 0, 0
        _, self.tail_at, _, _, _, _, order_at, _, _, _, self.head_at, _, _, _, _, self.results_at = struct.unpack_from("16I", terms, 40)
        self.queues, self.entries = mmap.mmap(self.ring, mmap.PAGESIZE), mmap.mmap(self.ring, 64 * slots, offset=0x10000000)
        struct.pack_into(f"{slots}I", self.queues, order_at, *range(slots))

    def submit(self, *requests):
        """Each has an operation, its options, a descriptor, an offset, an address, a length and flags."""
        for request in requests:
            struct.pack_into("BB2xiqQII", self.entries, 64 * (self.sent % self.slots), *request)
            self.sent += 1
        struct.pack_into("I", self.queues, self.tail_at, self.sent)
        _call(_RING_ENTER, self.ring, len(requests), 0, 0, 0, 0)

    def result(self):
        _call(_RING_ENTER, self.ring, 0, 1, 1, 0, 0)
        (result,) = struct.unpack_from("8xi", self.queues, self.results_at + 16 * (self.ended % (2 * self.slots)))
        self.ended += 1
        struct.pack_into("I", self.queues, self.head_at, self.ended)
        return _checked(result)

    def begin_write(self, descriptor, data, offset, flags=0):
        self.buffer = _Buffer(data)
        self.submit((self.WRITE, self.BY_WORKER, descriptor, offset, self.buffer.address, self.buffer.size, flags))

    def erase_entries(self):
        self.entries[:] = bytes(len(self.entries))


def ring_write(descriptor, data, offset, flags=0):
    buffer = _Buffer(data)
    operation = _RING_WRITE_VECTORS if buffer.is_table else _RING_WRITE
    return _through_ring(operation, descriptor, offset, buffer.address, buffer.size, flags)


def ring_open(path, flags):
    name = ctypes.create_string_buffer(bytes(path.absolute()))
    return _through_ring(_RING_OPEN, 0, address=ctypes.addressof(name), flags=flags)


def ring_read(descriptor, address, length, offset):
    return _through_ring(_RING_READ, descriptor, offset, address, length)


def ring_truncate(descriptor, size):
    _through_ring(_RING_TRUNCATE, descriptor, size)


def works(call):
    """Whether this kernel has a call, and allows it. `call` gets a local file."""
    with open(os.memfd_create("trial"), "r+b") as file:
        try:
            call(file.fileno())
        except OSError:
            return False
    return True


ASYNCHRONOUS_WRITES = [write for write in (aio_write, ring_write) if works(lambda it: write(it, b"x", 0))]
