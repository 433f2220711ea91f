"""Of several machines that make the same rename at once, only one succeeds, also through io_uring.

Three nodes claim 2,000 jobs by renaming them. Exits 1 if a job has two winners.
"""
from kernel_cases import *

JOBS = 2000


class Ring:
    def __init__(self):
        given, long = ctypes.create_string_buffer(120), ctypes.c_long
        self.fd = libc.syscall(long(425), long(1), given)
        assert self.fd >= 0, "no io_uring"
        words = struct.unpack("30I", given.raw)
        self.sent, self.done, self.count = words[10:18], words[20:28], 0
        self.rings, self.entry = mmap.mmap(self.fd, PAGE), mmap.mmap(self.fd, 64, offset=0x10000000)

    def rename(self, old, new):
        old, new, long = ctypes.create_string_buffer(old.encode()), ctypes.create_string_buffer(new.encode()), ctypes.c_long
        self.entry[:] = struct.pack("BBHiQQiI32x", 35, 0, 0, -100, ctypes.addressof(new), ctypes.addressof(old), -100, 0)
        struct.pack_into("I", self.rings, self.sent[1], self.count + 1)
        assert libc.syscall(long(426), long(self.fd), long(1), long(1), long(1), None, long(0)) == 1
        result = struct.unpack_from("i", self.rings, self.done[5] + 16 * (self.count % 2) + 8)[0]
        self.count += 1
        struct.pack_into("I", self.rings, self.done[0], self.count)
        return result == 0


def race(paths, make_renamer):
    def claim(path):
        rename = make_renamer()
        return [(start.wait(), rename(f"{path}/new/{job}", f"{path}/taken/{job}"))[1] for job in range(JOBS)]
    os.makedirs(paths[0] + "/new"), os.mkdir(paths[0] + "/taken")
    common.each(lambda job: save(f"{paths[0]}/new/{job}", b""), range(JOBS))
    start = threading.Barrier(len(paths), timeout=60)
    winners = [sum(it) for it in zip(*common.each(claim, paths))]
    return max(winners) > 1, f"{sum(it > 1 for it in winners)} of {JOBS} jobs had more than one winner, and {winners.count(0)} had none"


def plain(_, *paths):
    return race(paths, lambda: lambda old, new: libc.rename(old.encode(), new.encode()) == 0)


def through_io_uring(_, *paths):
    return race(paths, lambda: Ring().rename)


main([plain, through_io_uring])
