"""Several programs on each node do everything at once to one file. Whenever they pause, all must agree on it."""

import ctypes
import itertools
import mmap
import multiprocessing
import os
import random
import time
from collections import Counter

from scenario import NOBODY, WAIT_SECONDS_MAX, main, opened, root_scenario, sent, together

SECONDS = float(os.environ.get("STORM_SECONDS", 3))
BYTES_MAX = 300_000
PROGRAMS_PER_NODE = 3
PUNCH_HOLE, ZERO_RANGE = 0x03, 0x10
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]
libc.pwrite.argtypes = libc.pread.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


class Program:
    """It reaches its mapping by way of the kernel, which gives an error where a load would give SIGBUS."""

    def __init__(self, path):
        self.path, self.file, self.spare = path, opened(path), os.memfd_create("spare")
        self.descriptor, protection = self.file.fileno(), mmap.PROT_READ | mmap.PROT_WRITE
        self.address = libc.mmap(None, BYTES_MAX, protection, mmap.MAP_SHARED, self.descriptor, 0)

    def allocate(self, how, at):
        assert libc.fallocate(self.descriptor, how, at, random.randrange(1, 9000)) == 0, ctypes.get_errno()

    def store(self, at):
        os.pwrite(self.spare, os.urandom(50), 0)
        libc.pread(self.spare, self.address + at, 50, 0)

    def mapped(self, size):
        return os.pread(self.spare, max(0, libc.pwrite(self.spare, self.address, size, 0)), 0)

    def link(self):
        os.link(self.path, f"{self.path}.{os.getpid()}")
        os.unlink(f"{self.path}.{os.getpid()}")

    def admits_stranger(self):
        libc.setfsuid(NOBODY)
        is_admitted = os.access(self.path, os.R_OK, effective_ids=True)
        libc.setfsuid(0)
        return is_admitted

    def deeds(self):
        it, path = self.descriptor, self.path
        return {
            "write": lambda at: os.pwrite(it, os.urandom(random.randrange(1, 9000)), at),
            "fsync": lambda _: os.fsync(it),
            "truncate": lambda at: os.ftruncate(it, at),
            "O_TRUNC": lambda _: opened(path, "wb").close(),
            "allocate": lambda at: self.allocate(0, at),
            "punch": lambda at: self.allocate(random.choice([PUNCH_HOLE, ZERO_RANGE]), at),
            "copy": lambda at: os.copy_file_range(it, it, 4000, at % 4000, 9000 + at % 200_000),
            "store": self.store,
            "load": self.mapped,
            "sendfile": lambda _: sent(self.file, 0),
            "seek": lambda _: os.lseek(it, 0, os.SEEK_END),
            "stat": lambda _: os.fstat(it),
            "utime": lambda _: os.utime(it),
            "chmod": lambda _: os.fchmod(it, random.choice([0o600, 0o644])),
            "chown": lambda _: os.fchown(it, random.choice([0, NOBODY]), -1),
            "link": lambda _: self.link(),
            "knock": lambda _: self.admits_stranger(),
        }

    def settle(self):
        libc.msync(self.address, BYTES_MAX, 4)
        os.fsync(self.descriptor)

    def disagreement(self):
        """Looks by one road first, since a `stat` would put the kernel right."""
        road = random.choice(["sendfile", "mapping", "SEEK_END", "rights"])
        held = os.pread(self.descriptor, 2 * BYTES_MAX, 0)
        if road == "sendfile":
            found, right = sent(self.file, 0), held
        elif road == "mapping":
            found, right = self.mapped(len(held)), held
        elif road == "SEEK_END":
            found, right = os.lseek(self.descriptor, 0, os.SEEK_END), len(held)
        else:
            found, stat = self.admits_stranger(), os.fstat(self.descriptor)
            right = stat.st_uid == NOBODY or stat.st_mode & 0o004 != 0
        if found != right:
            sizes = (len(found), len(right)) if isinstance(right, bytes) else (found, right)
            return f"{road} gave %s, and should have given %s" % sizes


@root_scenario
def all_agree_on_a_file_after_doing_everything_to_it_at_once(*dirs):
    (dirs[0] / "f").touch()
    places = [dir for dir in dirs[:3] for _ in range(PROGRAMS_PER_NODE)]
    barrier = multiprocessing.Barrier(len(places), timeout=WAIT_SECONDS_MAX)
    is_over, end = multiprocessing.RawValue("b"), time.monotonic() + SECONDS

    def take_part(dir):
        program, longest, wrong = Program(dir / "f"), Counter(), []
        deeds = program.deeds()
        try:
            for turn in itertools.count():
                # The same few for all, as a little of everything gets deep into nothing.
                chosen = random.Random(f"{end} {turn}").sample(list(deeds), 5)
                for name in random.choices(chosen, k=random.randrange(6)):
                    began = time.monotonic()
                    deeds[name](random.randrange(BYTES_MAX - 9000))
                    longest[name] = max(longest[name], round(time.monotonic() - began, 2))
                program.settle()
                if barrier.wait() == 0:
                    is_over.value = time.monotonic() > end
                if complaint := program.disagreement():
                    wrong.append(f"round {turn}, node {dirs.index(dir)}, after {sorted(chosen)}: {complaint}")
                barrier.wait()
                if is_over.value:
                    break
        except Exception:
            barrier.abort()
            raise
        print(f"{turn} rounds; the longest calls: {longest.most_common(3)}\n", end="")
        assert not wrong, "\n".join(wrong[:10])

    together(take_part, places)


main()
