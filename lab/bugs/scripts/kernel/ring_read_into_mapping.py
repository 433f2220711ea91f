"""A read through io_uring whose buffer is a shared mapping must leave its bytes there, though the pages are dropped meanwhile.

The buffer ends in a page that is slow to come. So the read waits with the others pinned, while an `mmap` drops them.
Exits 1 if bytes are missing, if a read fails, or if the buffer of an earlier read is changed.
"""
from kernel_cases import *
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import HeldBytes, LastingRing

SIZE, FIXED = 16 * PAGE, 0x10
IS_READ_AGAIN = tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 13)


def read_while_dropped(ring, source, target, place, options=0, offset=0, is_vectored=False, is_erased=False):
    """Reads SIZE bytes into that place of the target, and one page more into ordinary memory."""
    held, map = HeldBytes(b""), Map(target, SIZE + PAGE, offset=place)
    # A slow page takes the place of the mapping's last.
    libc.mmap(map.at + SIZE, PAGE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | FIXED, -1, 0)
    held.address = map.at + SIZE
    fcntl.ioctl(held.faults, 0xC020AA00, struct.pack("4Q", held.address, PAGE, 1, 0))
    parts = ctypes.create_string_buffer(struct.pack("4Q", map.at, SIZE, held.address, PAGE))
    operation, address, count = (ring.READ_VECTORS, ctypes.addressof(parts), 2) if is_vectored else (ring.READ, map.at, SIZE + PAGE)
    dropper = in_background(lambda: (held.await_use(), is_erased and ring.erase_entries(), Map(target, PAGE).unmap(), held.release()))
    ring.submit((operation, options, source, offset, address, count, 0))
    try:
        ring.result()
    finally:
        dropper.join(), map.sync()
    return map


def files(path):
    data = os.urandom(4 * SIZE)
    save(path + ".source", data), save(path, b"\0", 8 * SIZE)
    return data, os.open(path + ".source", os.O_RDONLY), os.open(path, os.O_RDWR)


def shape(name, **how):
    def case(_, a, b, c):
        (data, source, target), ring, found = files(a), LastingRing(), []
        # All the reads are of the same bytes, and their entries stay in the ring.
        for place in 0, 2 * SIZE, 4 * SIZE:
            os.lseek(source, 0, os.SEEK_SET)
            try:
                map = read_while_dropped(ring, source, target, place, **how)
            except OSError as error:
                return True, f"{found}, and then {error}"
            found.append(contents(c, place, SIZE) == data[:SIZE])
            map.store(0, b"mine"), map.sync()
        kept = [contents(c, place, 4) == b"mine" for place in (0, 2 * SIZE)]
        return not all(found + kept), f"the reads have landed: {found}, and later stores are kept: {kept}"
    case.__name__ = name
    return case


# Older kernels pass EAGAIN on to a program that reads in parts.
main([
    shape("at_an_offset"),
    shape("at_the_position", offset=-1),
    *[shape("in_parts", is_vectored=True)] * IS_READ_AGAIN,
    *[shape("in_parts_by_a_worker", is_vectored=True, options=LastingRing.BY_WORKER)] * IS_READ_AGAIN,
    shape("by_a_worker", options=LastingRing.BY_WORKER),
    shape("whose_entry_is_used_again", options=LastingRing.BY_WORKER, is_erased=True),
])
