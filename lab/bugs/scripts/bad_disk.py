"""A disk with a real ext4, on a loop device over a FUSE file, whose sectors can be made unreadable or slow."""

import ctypes
import fcntl
import mmap
import os
import struct
import time

from common import Cluster, run

SECTOR, BYTES = 4096, 256 << 20
INIT, GETATTR, SETATTR, OPEN, READ, WRITE = 26, 3, 4, 14, 15, 16
RELEASE, FSYNC, FLUSH, FORGET, INTERRUPT, BATCH_FORGET = 18, 20, 25, 2, 36, 42
FIEMAP = 0xC020660B
NODE = 2


def evict(path):
    with open(path, "rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class WithBadDisk(Cluster):
    """The disk is that of `NODE`. As on a real one, a bad sector gives EIO until it is written whole."""

    def __enter__(self):
        super().__enter__()
        self.data, self.image = self.disk(NODE) / "data", self.home / "image"
        self.is_bad, self.read_milliseconds = mmap.mmap(-1, BYTES // SECTOR), mmap.mmap(-1, 1)
        self.image.touch()
        device = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={device},rootmode=100000,user_id=0,group_id=0".encode()
        assert ctypes.CDLL(None).mount(b"disk", bytes(self.image), b"fuse", 0, options) == 0, "cannot mount FUSE"
        if os.fork() == 0:
            try:
                self.serve(device)
            finally:
                os._exit(0)
        os.close(device)
        self.volumes += [self.disk(NODE), self.image]
        for words in [("mkfs.ext4", "-q", "-b4096", self.image), ("mount", "-oloop", self.image, self.disk(NODE))]:
            assert (said := run(*words))[0] == 0, said
        return self

    def serve(self, device):
        contents = mmap.mmap(-1, BYTES)
        while request := os.read(device, 2 << 20):
            (kind, number), error, reply = struct.unpack_from("=4xIQ", request), 0, b""
            if kind == INIT:
                reply = struct.pack("4I2H2I", 7, 31, 0, 1 << 5, 16, 12, 1 << 17, 1).ljust(64, b"\0")
            elif kind in (GETATTR, SETATTR):
                reply = struct.pack("Q8x2Q44x2I20x", 999, 1, BYTES, 0o100600, 1)
            elif kind == OPEN:
                reply = struct.pack("8xI4x", 1)
            elif kind in (READ, WRITE):
                start, count = struct.unpack_from("QI", request, 48)
                end = start + count
                if kind == WRITE:
                    contents[start:end], reply = request[80:], struct.pack("I4x", count)
                    for sector in range(-(-start // SECTOR), end // SECTOR):
                        self.is_bad[sector] = 0
                elif any(self.is_bad[start // SECTOR : -(-end // SECTOR)]):
                    error = -5
                else:
                    time.sleep(self.read_milliseconds[0] / 1000)
                    reply = contents[start:end]
            elif kind in (FORGET, INTERRUPT, BATCH_FORGET):
                continue
            elif kind not in (RELEASE, FSYNC, FLUSH):
                error = -38
            os.write(device, struct.pack("IiQ", 16 + len(reply), error, number) + reply)

    def spoil(self, path):
        """Makes the file's first sector bad, and takes it out of the page cache. Returns whether it is mended yet."""
        with open(path, "rb") as file:
            extents = bytearray(struct.pack("2Q4I56x", 0, SECTOR, 1, 0, 1, 0))
            fcntl.ioctl(file, FIEMAP, extents)
        sector = struct.unpack_from("Q", extents, 40)[0] // SECTOR
        evict(path)
        self.is_bad[sector] = 1
        evict(path)
        return lambda: not self.is_bad[sector]
