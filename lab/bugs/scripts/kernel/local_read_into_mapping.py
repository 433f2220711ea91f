"""A direct read of a local disk into a shared mapping must leave its bytes there, though the pages are dropped meanwhile.

The buffer ends in a page that is slow to come. So the read waits with the others pinned, while they are dropped.
The case `through_aio` runs only when it is named. Exits 1 if bytes are missing, or if others have changed.
"""
from kernel_cases import *
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import HeldBytes, through_aio

SIZE, SKIPPED, FIXED, AIO_READ = 16 * PAGE, 3 * PAGE, 0x10, 0
libc.pread.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long]


def at_offset(source, address, count):
    return libc.pread(source, address, count, SKIPPED)


def at_position(source, address, count):
    os.lseek(source, SKIPPED, os.SEEK_SET)
    return libc.read(source, ctypes.c_void_p(address), count)


def by_mmap(target, _):
    Map(target, PAGE).unmap()


def by_another_node(_, path):
    save(path, b"\0", 2 * SIZE)


def after_a_sync(target, _):
    os.fsync(target), by_mmap(target, _)


def shape(name, read, drop, is_stored_to=False):
    def case(cluster, a, b, c):
        data, local = os.urandom(2 * SIZE), f"{cluster.home}/{name}"
        save(local, data), save(a, b"o" * 2 * SIZE)
        if not os.major(os.stat(local).st_dev):
            return False, "the temporary directory is not on a disk of its own"
        source, target = os.open(local, os.O_RDONLY | os.O_DIRECT), os.open(a, os.O_RDWR)
        held, map = HeldBytes(b""), Map(target, SIZE + PAGE)
        map.store(0, b"s" * SIZE * is_stored_to)
        # A slow page takes the place of the mapping's last.
        held.address = libc.mmap(map.at + SIZE, PAGE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | FIXED, -1, 0)
        fcntl.ioctl(held.faults, 0xC020AA00, struct.pack("4Q", held.address, PAGE, 1, 0))
        dropper = in_background(lambda: (held.await_use(), drop(target, b), held.release()))
        assert read(source, map.at + PAGE, SIZE) == SIZE
        dropper.join(), map.sync(), os.close(source)
        wanted = (b"s" if is_stored_to else b"o") * PAGE + data[SKIPPED:][:SIZE - PAGE] + b"o" * SIZE
        right = [found == wanted[:len(found)] for found in (contents(c, 0, 2 * SIZE), map.load(0, SIZE))]
        return not all(right), f"the file and the mapping are right: {right}"
    case.__name__ = name
    return case


main([
    shape("at_an_offset", at_offset, by_mmap),
    shape("at_the_position", at_position, by_mmap),
    shape("over_stores", at_offset, by_mmap, is_stored_to=True),
    shape("beside_another_node", at_offset, by_another_node),
    shape("after_a_sync", at_offset, after_a_sync),
    *[shape("through_aio", lambda *it: through_aio((0, AIO_READ, *it, SKIPPED))[0], by_mmap)] * bool(sys.argv[1:]),
])
