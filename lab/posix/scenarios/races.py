"""After a change has returned, every way of looking must show it, whatever else is being done to that file.

The kernel keeps attributes and pages, and skips an update that another has overtaken. So each scenario makes
changes on one node, keeps another busy with the same file, and looks there just once after each change.
"""

import contextlib
import ctypes
import errno
import itertools
import mmap
import multiprocessing
import os
import random
import struct
import time
from collections import Counter

from scenario import NOBODY, WAIT_SECONDS_MAX, Event, finish, main, opened, root_scenario, scenario, sent, start

# For each kind of noise.
SECONDS = float(os.environ.get("RACE_SECONDS", 0.3))
BYTES_MAX = 400_000
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]


def race(noises, path, change_and_look):
    """`change_and_look` returns the name of what it looked at, and whether that was right."""
    wrong, looks = Counter(), 0
    for name, noise in noises.items():
        done, has_opened = Event(), multiprocessing.Barrier(3, timeout=WAIT_SECONDS_MAX)

        def keep_on():
            descriptor = os.open(path, os.O_RDONLY if path.is_dir() else os.O_RDWR)
            has_opened.wait()
            while not done.is_set():
                noise(path, descriptor)
                time.sleep(random.random() ** 3 / 1000)

        makers = [start(keep_on) for _ in range(2)]
        # Some changes take the name away for a moment.
        has_opened.wait()
        end = time.monotonic() + SECONDS
        try:
            while time.monotonic() < end:
                look, is_right = change_and_look()
                looks += 1
                wrong[f"{look} amid {name}"] += not is_right
        finally:
            done.set()
            finish(*makers)
    assert not +wrong, f"of {looks} looks, these were wrong: {dict(+wrong)}"


def link_and_unlink(path, _):
    os.link(path, f"{path}.{os.getpid()}")
    os.unlink(f"{path}.{os.getpid()}")


def try_to_link(*file):
    # A scenario of its own looks for this error.
    with contextlib.suppress(FileNotFoundError):
        link_and_unlink(*file)


def send(_, descriptor):
    with open(descriptor, "rb", closefd=False) as file:
        sent(file, 0)


NOISES = {
    "nothing": lambda *_: time.sleep(0.01),
    "fstat": lambda _, descriptor: os.fstat(descriptor),
    "open": lambda path, _: os.close(os.open(path, os.O_RDONLY)),
    "listing": lambda path, _: [entry.name for entry in os.scandir(path.parent)],
    "utime": lambda _, descriptor: os.utime(descriptor),
    "xattr": lambda _, descriptor: os.setxattr(descriptor, "user.noise", b"x"),
}
FILE_NOISES = NOISES | {"link": try_to_link, "sendfile": send, "read": lambda _, it: os.pread(it, 1 << 20, 0)}


@root_scenario
def contents_and_sizes_are_fresh_by_every_road(a, b, c, *_):
    (a / "f").touch()
    held, file = bytearray(), opened(b / "f", "rb")
    writers = {place: opened(node / "f") for place, node in {"there": a, "here": b, "yonder": c}.items()}
    address = libc.mmap(None, BYTES_MAX, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)

    def mapped():
        # By way of the kernel, which gives an error where a load would give SIGBUS.
        with open(os.memfd_create("mapped"), "r+b", buffering=0) as copy:
            libc.write(copy.fileno(), ctypes.c_void_p(address), ctypes.c_size_t(len(held)))
            return os.pread(copy.fileno(), BYTES_MAX, 0)

    def copied():
        with opened(b / "copy", "w+b") as copy:
            while os.copy_file_range(file.fileno(), copy.fileno(), BYTES_MAX, copy.tell()):
                pass
            return os.pread(copy.fileno(), BYTES_MAX, 0)

    looks = {
        "sendfile": lambda: sent(file, 0) == held,
        "a mapping": lambda: mapped() == held,
        "copy_file_range": lambda: copied() == held,
        "read": lambda: os.pread(file.fileno(), BYTES_MAX, 0) == held,
        "SEEK_END": lambda: os.lseek(file.fileno(), 0, os.SEEK_END) == len(held),
        "fstat": lambda: os.fstat(file.fileno()).st_size == len(held),
        "stat": lambda: os.stat(b / "f").st_size == len(held),
    }

    def change_and_look():
        for _ in range(random.choice([1, 2])):
            place, at = random.choice(list(writers)), random.randrange(BYTES_MAX - 5000)
            writer, was = writers[place].fileno(), len(held)
            if random.random() < 0.5:
                held[:] = held[:at].ljust(at, b"\0")
                os.ftruncate(writer, at)
            else:
                data = os.urandom(random.randrange(1, 5000))
                held[:] = held[:at].ljust(at, b"\0") + data + held[at + len(data) :]
                os.pwrite(writer, data, at)
                os.fsync(writer)
        name = random.choice(list(looks))
        change = "shrinking" if len(held) < was else "growth" if len(held) > was else "a write"
        return f"{name} after {change} {place}", looks[name]()

    race(FILE_NOISES, b / "f", change_and_look)


@scenario
def a_file_that_has_a_name_can_be_linked(a, b, *_):
    """The kernel counts links down by itself after an `unlink`, and refuses to link a file that it has at 0."""
    (a / "f").touch()
    files = [opened(a / "f"), opened(b / "f")]

    def change_and_look():
        os.ftruncate(random.choice(files).fileno(), random.randrange(BYTES_MAX))
        return "the count of links", os.fstat(files[1].fileno()).st_nlink > 0

    race({f"links {turn}": link_and_unlink for turn in range(5)}, b / "f", change_and_look)


@contextlib.contextmanager
def stranger():
    libc.setfsgid(NOBODY), libc.setfsuid(NOBODY)
    try:
        yield
    finally:
        libc.setfsuid(0), libc.setfsgid(0)


def is_allowed(call):
    try:
        with stranger():
            return call() is not False
    except OSError as error:
        assert error.errno in (errno.EACCES, errno.EPERM), error
        return False


def acl(rights):
    entries = [(0x01, 7, -1), (0x02, rights, NOBODY), (0x04, 0, -1), (0x10, 7, -1), (0x20, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


# The mode that each needs at first, and how it is opened or shut.
LATCHES = {
    "mode": (0o700, lambda path, is_open: os.chmod(path, 0o777 if is_open else 0o700)),
    "owner": (0o700, lambda path, is_open: os.chown(path, NOBODY * is_open, -1)),
    "group": (0o770, lambda path, is_open: os.chown(path, -1, NOBODY if is_open else 1)),
    "ACL": (0o700, lambda path, is_open: os.setxattr(path, "system.posix_acl_access", acl(7 * is_open))),
}


def race_for_rights(nodes, name, latch, noises, attempts):
    mode, turn = LATCHES[latch]
    os.chown(nodes[0] / name, 0, 1), os.chmod(nodes[0] / name, mode)
    states = itertools.cycle([True, False])

    def change_and_look():
        is_open, attempt = next(states), random.choice(list(attempts))
        turn(random.choice([nodes[0], *nodes]) / name, is_open)
        verdict = "refused" if is_open else "ALLOWED"
        return f"{attempt} {verdict} by {latch}", is_allowed(attempts[attempt]) == is_open

    race(noises, nodes[1] / name, change_and_look)


def for_each_latch(function):
    failures = []
    for latch in LATCHES:
        try:
            function(latch)
        except AssertionError as failure:
            failures.append(str(failure))
    assert not failures, "\n".join(failures)


WRITING = {"write": lambda _, descriptor: os.pwrite(descriptor, b"x", 0)}


@root_scenario
def rights_to_a_file_are_fresh(a, b, c, *_):
    def try_latch(latch):
        path = b / latch
        (a / latch).write_bytes(b"x"), os.setxattr(a / latch, "user.secret", b"x")
        attempts = {
            "access": lambda: os.access(path, os.R_OK, effective_ids=True),
            "open": lambda: os.close(os.open(path, os.O_RDONLY)),
            "open to write": lambda: os.close(os.open(path, os.O_WRONLY)),
            "truncate": lambda: os.truncate(path, 1),
            "getxattr": lambda: os.getxattr(path, "user.secret"),
            "setxattr": lambda: os.setxattr(path, "user.secret", b"x"),
            "utime to now": lambda: os.utime(path),
        }
        race_for_rights([a, b, c], latch, latch, FILE_NOISES | WRITING, attempts)

    for_each_latch(try_latch)


@root_scenario
def rights_to_a_directory_are_fresh(a, b, c, *_):
    def try_latch(latch):
        path, numbers = b / latch, itertools.count()
        (a / latch).mkdir(), (a / latch / "f").touch()
        top = os.open(path, os.O_RDONLY)
        attempts = {
            "search": lambda: os.stat(path / "f"),
            "search from it": lambda: os.stat("f", dir_fd=top),
            "list": lambda: os.close(os.open(path, os.O_RDONLY)),
            "create": lambda: os.mkfifo(f"{next(numbers)}", dir_fd=top),
        }
        race_for_rights([a, b, c], latch, latch, NOISES | {"mkdir": make_and_remove}, attempts)

    for_each_latch(try_latch)


def make_and_remove(path, _):
    (path / f"noise{os.getpid()}").mkdir()
    (path / f"noise{os.getpid()}").rmdir()


@root_scenario
def only_the_present_owner_has_an_owners_rights(a, b, c, *_):
    """The kernel checks these against the owner that it has, and does not ask first."""
    (a / "sticky").mkdir(), (a / "sticky").chmod(0o1777), (a / "sticky/f").touch()
    path = b / "sticky/f"
    descriptor = os.open(path, os.O_RDONLY)

    def rename_and_back():
        os.rename(path, path.with_name("g"))
        libc.setfsuid(0)
        os.rename(path.with_name("g"), path)

    attempts = {
        "chmod": lambda: os.chmod(path, 0o700),
        "fchmod": lambda: os.fchmod(descriptor, 0o700),
        "utime": lambda: os.utime(path, (1, 1)),
        "futimens": lambda: os.utime(descriptor, (1, 1)),
        "fchown": lambda: os.fchown(descriptor, -1, NOBODY),
        "set an ACL": lambda: os.setxattr(descriptor, "system.posix_acl_access", acl(0)),
        "rename": rename_and_back,
    }
    by_descriptor = {name: (FILE_NOISES | WRITING)[name] for name in ("nothing", "fstat", "utime", "write")}
    race_for_rights([a, b, c], "sticky/f", "owner", by_descriptor, attempts)


main()
