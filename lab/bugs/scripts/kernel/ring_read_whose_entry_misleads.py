"""A worker of io_uring reads into a shared mapping whose pages are dropped. Meanwhile its entry is used again, for another buffer.

The case `into_ordinary_memory` runs only when it is named. Exits 1 if the read succeeds, and its bytes are missing from the file.
"""
from kernel_cases import *
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import HeldBytes, LastingRing

SIZE, FIXED = 16 * PAGE, 0x10
MEMORY = ctypes.create_string_buffer(2 * SIZE)
ONE_PAGE = ctypes.create_string_buffer(struct.pack("2Q", ctypes.addressof(MEMORY), PAGE))


def shape(next_read):
    def case(_, a, b, c):
        data = os.urandom(4 * SIZE)
        save(a + ".source", data), save(a, b"\0", 4 * SIZE)
        source, target, ring, held = os.open(a + ".source", os.O_RDONLY), os.open(a, os.O_RDWR), LastingRing(), HeldBytes(b"")
        map = Map(target, 4 * SIZE)
        # The buffer ends in a page that is slow to come, so the read waits with the others pinned.
        held.address = libc.mmap(map.at + SIZE, PAGE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | FIXED, -1, 0)
        fcntl.ioctl(held.faults, 0xC020AA00, struct.pack("4Q", held.address, PAGE, 1, 0))
        ring.submit((ring.READ, ring.BY_WORKER, source, SIZE, map.at, SIZE + PAGE, 0)), held.await_use()
        operation, offset, address, count = next_read(map)
        struct.pack_into("BB2xiqQII", ring.entries, 0, operation, 0, source, offset, address, count, 0)
        Map(target, PAGE).unmap(), held.release()
        try:
            ring.result()
        except BlockingIOError:
            return False, "the read was refused"
        finally:
            map.sync(), map.unmap(), os.close(target), os.close(source), os.close(ring.ring)
        has_landed = contents(c, 0, SIZE) == data[SIZE:][:SIZE]
        return not has_landed, f"the read has landed: {has_landed}"
    case.__name__ = next_read.__name__
    return case


def into_other_pages(map):
    return LastingRing.READ, -1, map.at + 2 * SIZE, SIZE


def of_earlier_bytes_in_parts(_):
    return LastingRing.READ_VECTORS, 0, ctypes.addressof(ONE_PAGE), 1


def into_ordinary_memory(_):
    return LastingRing.READ, SIZE, ctypes.addressof(MEMORY), SIZE + PAGE


main([shape(into_other_pages), shape(of_earlier_bytes_in_parts), *[shape(into_ordinary_memory)] * bool(sys.argv[1:])])
