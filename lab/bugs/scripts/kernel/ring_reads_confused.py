"""A read through io_uring must change no buffer but its own, whatever else its ring holds.

Exits 1 if a mapped file ends up with the bytes of another read, or if a read fails.
Beside constant write-backs a read may get EAGAIN, if its second try gets no core in time.
"""
import errno
from kernel_cases import *
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import HeldBytes, LastingRing

SIZE, REGISTERED_FILE, RING_REGISTER, REGISTER_FILES = 4 * PAGE, 1, 427, 2


def files(path, count):
    """Sources with different bytes, and a mapping with room for them all."""
    data = [os.urandom(SIZE) for _ in range(count)]
    [save(f"{path}.{number}", it) for number, it in enumerate(data)], save(path, b"\0", count * SIZE)
    return data, [os.open(f"{path}.{number}", os.O_RDONLY) for number in range(count)], Map(os.open(path, os.O_RDWR), count * SIZE)


def failures(ring, count):
    found = []
    for _ in range(count):
        try:
            ring.result()
        except OSError as error:
            found.append(error.errno)
    return found


def joined(name, options, is_registered=True):
    """Joins four files in a mapping, by one submission."""
    def case(_, a, b, c):
        (data, sources, map), ring = files(a, 4), LastingRing()
        if is_registered:
            assert libc.syscall(RING_REGISTER, ring.ring, REGISTER_FILES, struct.pack("4i", *sources), 4) == 0
            sources = range(4)
        ring.submit(*[(ring.READ, options | REGISTERED_FILE * is_registered, it, 0, map.at + at * SIZE, SIZE, 0) for at, it in enumerate(sources)])
        errors = failures(ring, 4)
        map.sync()
        right = [contents(c, at * SIZE, SIZE) == it for at, it in enumerate(data)]
        return errors or not all(right), f"the parts are right: {right}, and the errors were {errors}"
    case.__name__ = name
    return case


def after_a_mapped_read(name, is_entry_lost):
    """The descriptor's number is used again for another file, which a worker reads into ordinary memory."""
    def case(_, a, b, c):
        (data, sources, map), ring, held = files(a, 2), LastingRing(), HeldBytes(b"")
        ring.submit((ring.READ, 0, sources[0], 0, map.at, PAGE, 0)), ring.result()
        map.store(0, b"mine"), map.sync(), os.dup2(sources[1], sources[0])
        ring.submit((ring.READ, ring.BY_WORKER, sources[0], 0, held.address, PAGE, 0)), held.await_use()
        if is_entry_lost:
            ring.entries[64:128] = bytes(64)
        held.release()
        errors = failures(ring, 1)
        map.sync()
        is_kept, is_read = contents(c) == b"mine" + data[0][4:PAGE], held.memory[:] == data[1][:PAGE]
        return errors or not (is_kept and is_read), f"the mapped file is kept: {is_kept}, the read is right: {is_read}, and the errors were {errors}"
    case.__name__ = name
    return case


def beside_a_busy_mapping(_, a, b, c):
    """A worker reads into ordinary memory by entries that do not stay, while another thread stores and saves."""
    def store():
        while not is_done:
            map.store(0, os.urandom(SIZE)), map.sync()
    (data, sources, map), ring, memory, errors, is_done = files(a, 1), LastingRing(), ctypes.create_string_buffer(SIZE), [], False
    storer = in_background(store)
    for _ in range(300):
        ring.submit((ring.READ, ring.BY_WORKER, sources[0], 0, ctypes.addressof(memory), SIZE, 0)), ring.erase_entries()
        errors += failures(ring, 1)
    is_done = True
    storer.join()
    return set(errors) - {errno.EAGAIN} or memory.raw != data[0] or contents(c, 0, SIZE) != map.load(0, SIZE), f"the errors were {errors}"


main([
    beside_a_busy_mapping,
    joined("registered_files", 0),
    joined("registered_files_by_workers", LastingRing.BY_WORKER),
    joined("plain_files_by_workers", LastingRing.BY_WORKER, is_registered=False),
    after_a_mapped_read("into_ordinary_memory", is_entry_lost=False),
    after_a_mapped_read("whose_entry_is_used_again", is_entry_lost=True),
])
