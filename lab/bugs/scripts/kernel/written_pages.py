"""A page that is written back from a shared mapping must not undo bytes that its program never stored to.

In each case one node stores to some bytes of a page, and another saves different bytes. Both must be kept.
A call that fails is an honest answer, and passes. Exits 1 if confirmed bytes are lost.
"""
from kernel_cases import *


def verdict(path, offset=0):
    time.sleep(2.5)
    lost = 1000 - contents(path, offset + 2000, 1000).count(b"N")
    return lost > 0, f"{lost} of 1000 bytes that fsync had confirmed are gone"


def mapped(path, size=PAGE):
    save(path, b"o" * PAGE, size - PAGE)
    fd = os.open(path, os.O_RDWR)
    return fd, Map(fd, size)


def one_store(_, a, b, c):
    """The form that is cured already."""
    fd, map = mapped(a)
    map.store(0, b"s")
    save(b, b"N" * 1000, 2000)
    map.unmap(), os.close(fd)
    return verdict(c)


def written_back_first(_, a, b, c):
    fd, map = mapped(a)
    map.store(0, b"s")
    map.unmap()
    save(b, b"N" * 1000, 2000)
    os.close(fd)
    return verdict(c)


def nine_places(_, a, b, c):
    fd, map = mapped(a)
    for offset in (0, 2, 4, 6, 8, 10, 12, 14, 4000):
        map.store(offset, b"s")
    save(b, b"N" * 1000, 2000)
    map.unmap(), os.close(fd)
    return verdict(c)


def beyond_64_mib(_, a, b, c):
    """The 64 MiB are used up by another file, which is only read."""
    other, other_map = mapped(a + ".other", 70 * MIB)
    for offset in range(0, 70 * MIB, PAGE):
        other_map.load(offset, 1)
    fd, map = mapped(a)
    map.store(0, b"s")
    save(b, b"N" * 1000, 2000)
    map.unmap(), os.close(fd), other_map.unmap(), os.close(other)
    return verdict(c)


def after_ftruncate(_, a, b, c):
    """Lengthening the file forgets what its pages held."""
    fd, map = mapped(a)
    map.store(0, b"s")
    os.ftruncate(fd, 2 * PAGE)
    save(b, b"N" * 1000, 2000)
    map.unmap(), os.close(fd)
    return verdict(c)


def after_read(_, a, b, c):
    """A read of the page, on the node that has stored to it, writes the page back."""
    fd, map = mapped(a)
    map.store(0, b"s")
    os.pread(fd, 1, 0)
    save(b, b"N" * 1000, 2000)
    stale = os.pread(fd, 1000, 2000).count(b"o")
    map.unmap(), os.close(fd)
    shows, seen = verdict(c)
    return shows or stale, f"{seen}; a read on the mapping node gave {stale} old ones"


def through_a_pause(cluster, a, b, c):
    """The window is not a second, but the whole time that the node is away."""
    fd, map = mapped(a)
    map.store(0, b"s")
    map.unmap()
    cluster.signal(0, signal.SIGSTOP)
    time.sleep(8)
    save(b, b"N" * 1000, 2000)
    time.sleep(2)
    cluster.signal(0, signal.SIGCONT)
    os.close(fd)
    return verdict(c)


def with_msync(_, a, b, c):
    """Every store is followed by msync at once, as the documents advise. The other node uses pwrite and fsync."""
    fd, map = mapped(a)
    other, is_over, lost = os.open(b, os.O_RDWR), threading.Event(), 0

    def store():
        for turn in range(1 << 30):
            if is_over.is_set():
                return
            map.store(0, struct.pack("Q", turn)), map.sync()
    storer = in_background(store)
    for turn in range(100):
        os.pwrite(other, struct.pack("Q", turn), 2000), os.fsync(other)
        time.sleep(0.05)
        lost += os.pread(other, 8, 2000) != struct.pack("Q", turn)
    is_over.set(), storer.join()
    map.unmap(), os.close(fd), os.close(other)
    return lost > 0, f"{lost} of 100 saves were undone"


def two_mappings(_, a, b, c):
    """Two nodes store to different bytes of one page, and each calls msync."""
    fd, first = mapped(a)
    other = os.open(b, os.O_RDWR)
    second, lost = Map(other, PAGE), 0
    for turn in range(1, 51):
        first.store(0, bytes([turn])), second.store(2000, bytes([turn]))
        syncs = [in_background(map.sync) for map in (first, second)]
        [it.join() for it in syncs]
        page = contents(c)
        lost += any(it.result == [None] and page[at] != turn for it, at in zip(syncs, (0, 2000)))
    first.unmap(), second.unmap(), os.close(fd), os.close(other)
    return lost > 0, f"in {lost} of 50 turns a store that msync had confirmed was gone"


def on_one_node(_, a, b, c):
    """No other node takes part. One process stores to every other byte at both ends of a page, and another uses pwrite."""
    def store():
        map = Map(os.open(a, os.O_RDWR), PAGE)
        while True:
            ends = bytes(it for byte in os.urandom(8) for it in (byte, 0))
            map.store(0, ends), map.store(PAGE - 16, ends)
    save(a, b"o" * PAGE)
    child, fd, lost = in_child(store), os.open(a, os.O_RDWR), 0
    for turn in range(500):
        os.pwrite(fd, struct.pack("Q", turn), 2000), os.fsync(fd)
        lost += os.pread(fd, 8, 2000) != struct.pack("Q", turn)
    os.kill(child, signal.SIGKILL), os.waitpid(child, 0), os.close(fd)
    return lost > 0, f"{lost} of 500 saves were undone"


def beside_copy_file_range(_, a, b, c):
    """On one node. A process copies 16 bytes into a page, while another stores to other bytes of it and calls msync."""
    def copy():
        source, target = os.open(a + ".source", os.O_RDONLY), os.open(a, os.O_WRONLY)
        while True:
            os.copy_file_range(source, target, 16, 0, 2000)
    fd, map = mapped(a)
    save(a + ".source", b"c" * 16)
    child, lost = in_child(copy), 0
    for turn in range(500):
        map.store(0, struct.pack("Q", turn)), map.sync()
        lost += os.pread(fd, 8, 0) != struct.pack("Q", turn)
    os.kill(child, signal.SIGKILL), os.waitpid(child, 0), map.unmap(), os.close(fd)
    return lost > 0, f"{lost} of 500 stores that msync had confirmed were gone"


def filled_for_a_reader(_, a, b, c):
    """The page is first filled while the file is open only for reading."""
    save(a, b"o" * PAGE)
    reader = os.open(a, os.O_RDONLY)
    view = Map(reader, PAGE, mmap.PROT_READ)
    view.load(0, 1)
    fd = os.open(a, os.O_RDWR)
    map = Map(fd, PAGE)
    map.store(0, b"s")
    save(b, b"N" * 1000, 2000)
    map.unmap(), view.unmap(), os.close(fd), os.close(reader)
    return verdict(c)


def truncated_elsewhere(_, a, b, c):
    fd, map = mapped(a, 2 * PAGE)
    map.store(PAGE, b"s")
    os.truncate(b, 10)
    map.unmap(), os.close(fd)
    time.sleep(1.5)
    return os.stat(c).st_size != 10, f"the size is {os.stat(c).st_size}, after a truncation to 10"


main([one_store, written_back_first, nine_places, beyond_64_mib, after_ftruncate, after_read, through_a_pause,
      with_msync, two_mappings, on_one_node, beside_copy_file_range, filled_for_a_reader, truncated_elsewhere])
