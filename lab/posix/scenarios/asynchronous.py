"""One call at a time through AIO or io_uring. Each raises OSError as the plain call would."""

import ctypes
import mmap
import os
import struct

_libc = ctypes.CDLL(None, use_errno=True)
_libc.syscall.restype = ctypes.c_long
_AIO_SETUP, _AIO_DESTROY, _AIO_EVENTS, _AIO_SUBMIT = {"x86_64": (206, 207, 208, 209), "aarch64": (0, 1, 4, 2)}[os.uname().machine]
_RING_SETUP, _RING_ENTER = 425, 426
_RING_WRITE, _RING_TRUNCATE = 23, 55


def _checked(result, error=None):
    if result < 0:
        raise OSError(error or -result, os.strerror(error or -result))
    return result


def _call(*arguments):
    result = _libc.syscall(*map(ctypes.c_long, arguments))
    return _checked(result, ctypes.get_errno())


class _Buffer:
    """With no data, it is a page that cannot be read."""

    def __init__(self, data):
        self.memory = ctypes.create_string_buffer(data or b"")
        self.address, self.size = (ctypes.addressof(self.memory), len(data)) if data else (8, 4096)


def aio_write(descriptor, data, offset, flags=0):
    context, buffer, event = ctypes.c_ulong(), _Buffer(data), ctypes.create_string_buffer(32)
    fields = struct.pack("QIIHhIQQq16x", 0, 0, flags, 1, 0, descriptor, buffer.address, buffer.size, offset)
    block = ctypes.create_string_buffer(fields)
    blocks = ctypes.c_void_p(ctypes.addressof(block))
    _call(_AIO_SETUP, 1, ctypes.addressof(context))
    try:
        _call(_AIO_SUBMIT, context.value, 1, ctypes.addressof(blocks))
        _call(_AIO_EVENTS, context.value, 1, 1, ctypes.addressof(event), 0)
    finally:
        _call(_AIO_DESTROY, context.value)
    return _checked(struct.unpack("16xq8x", event.raw)[0])


def _through_ring(operation, descriptor, offset=0, address=0, length=0, flags=0):
    terms = ctypes.create_string_buffer(120)
    ring = _call(_RING_SETUP, 1, ctypes.addressof(terms))
    try:
        (tail_at,), (results_at,) = struct.unpack_from("I", terms, 44), struct.unpack_from("I", terms, 100)
        with mmap.mmap(ring, mmap.PAGESIZE) as queues, mmap.mmap(ring, 64, offset=0x10000000) as entry:
            struct.pack_into("B3xiQQII", entry, 0, operation, descriptor, offset, address, length, flags)
            struct.pack_into("I", queues, tail_at, 1)
            _call(_RING_ENTER, ring, 1, 1, 1, 0, 0)
            return _checked(struct.unpack_from("8xi", queues, results_at)[0])
    finally:
        os.close(ring)


def ring_write(descriptor, data, offset, flags=0):
    buffer = _Buffer(data)
    return _through_ring(_RING_WRITE, descriptor, offset, buffer.address, buffer.size, flags)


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
