"""A shared mapping that keeps no descriptor, unlike Python's. The kernel does its copying, so it gives no SIGBUS."""

import ctypes
import errno
import mmap
import os

PAGE = mmap.PAGESIZE

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_long
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.pread.argtypes = libc.pwrite.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
libc.msync.argtypes = libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
_MS_SYNC = 4


def checked(result):
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


class Mapping:
    def __init__(self, descriptor, size, writable=False, advice=mmap.MADV_NORMAL):
        protection = mmap.PROT_READ | (mmap.PROT_WRITE if writable else 0)
        self.size, self.address = size, checked(libc.mmap(None, size, protection, mmap.MAP_SHARED, descriptor, 0))
        checked(libc.madvise(self.address, size, advice))
        self.copy = os.memfd_create("copy")

    def load(self, offset, count):
        """It stops short where a program would get SIGBUS."""
        return os.pread(self.copy, max(0, libc.pwrite(self.copy, self.address + offset, count, 0)), 0)

    def store(self, offset, data):
        """It fails with EFAULT where a program would get SIGBUS."""
        os.pwrite(self.copy, data, 0)
        if libc.pread(self.copy, self.address + offset, len(data), 0) != len(data):
            raise OSError(errno.EFAULT, "SIGBUS in a store")

    def sync(self):
        checked(libc.msync(self.address, self.size, _MS_SYNC))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        checked(libc.munmap(self.address, self.size))
        os.close(self.copy)
