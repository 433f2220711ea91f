"""A store through a shared mapping on node 0 must never undo what node 1 has saved to OTHER bytes of the page.

Node 1 writes 8 bytes, with fsync. Node 0 never stores to those. Node 2 reads them at the end.
Give the names of cases to run only those. Exits 1 if a saved write is lost, 0 if none is, 2 if the case could not be set up.
"""
import ctypes, mmap, os, shutil, signal, sys, tempfile, threading, time
from common import Cluster, say

OLD, NEW = b"old-old-", b"SAVED!!!"
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p


def make(c, name, size=4096):
    with open(f"{c.mounts[1]}/{name}", "wb") as file:
        file.write(OLD.ljust(4096, b".") * (size // 4096))
    fd = os.open(f"{c.mounts[0]}/{name}", os.O_RDWR)
    return fd, mmap.mmap(fd, size)


def save(c, name, data=NEW, at=0):
    fd = os.open(f"{c.mounts[1]}/{name}", os.O_WRONLY)
    os.pwrite(fd, data, at)
    os.fsync(fd)
    os.close(fd)


def read(c, name, at=0):
    with open(f"{c.mounts[2]}/{name}", "rb", 0) as file:
        return os.pread(file.fileno(), 8, at)


def ending(c, name, fd, pages, at=0):
    pages.close(), os.close(fd)
    return read(c, name, at) != NEW, f"node 2 reads {read(c, name, at)}"


def store_and_unmap(fd):
    """Python's own mmap would also close a descriptor, which saves."""
    address = LIBC.mmap(None, ctypes.c_size_t(4096), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, ctypes.c_long(0))
    ctypes.memset(address + 3000, ord("x"), 1)
    LIBC.munmap(ctypes.c_void_p(address), ctypes.c_size_t(4096))


def nine_places(c):
    """No fault and no race: nine stores, then the other node's save."""
    with open(f"{c.mounts[1]}/nine", "wb") as file:
        file.write(b"." * 2000 + OLD + b"." * 2088)
    pages = mmap.mmap(fd := os.open(f"{c.mounts[0]}/nine", os.O_RDWR), 4096)
    for at in range(100, 4000, 450):
        pages[at] = ord("x")
    save(c, "nine", at=2000)
    return ending(c, "nine", fd, pages, 2000)


def large_mapping(c):
    """No fault and no race: 80 MiB have been read through the mapping, then one store, then the other node's save."""
    fd, pages = make(c, "large", size := 80 << 20)
    sum(pages[at] for at in range(0, size, 4096))
    pages[size - 100] = ord("x")
    save(c, "large", at=size - 4096)
    return ending(c, "large", fd, pages, size - 4096)


def unmapped(c):
    """No fault: one store and munmap, then the other node's save."""
    fd, pages = make(c, "unmapped")
    store_and_unmap(fd)
    save(c, "unmapped")
    return ending(c, "unmapped", fd, pages)


def unmapped_then_paused(c):
    """One store and munmap, and node 0 (not its guard) is paused. The save comes 15 s later, and is read back."""
    fd, pages = make(c, "paused")
    store_and_unmap(fd)
    c.processes[0].send_signal(signal.SIGSTOP)
    time.sleep(15)
    save(c, "paused")
    assert read(c, "paused") == NEW
    time.sleep(3)
    c.processes[0].send_signal(signal.SIGCONT)
    return ending(c, "paused", fd, pages)


def with_msync(c):
    """No fault: every store is followed at once by msync, as the documents advise. Node 1 saves a counter meanwhile."""
    fd, pages = make(c, "msync")
    if not (child := os.fork()):
        end = time.time() + 10
        while time.time() < end:
            pages[3000] = (pages[3000] + 1) % 256
            pages.flush()
            time.sleep(0.02)
        os._exit(0)
    saves, lost = 0, []
    while not os.waitpid(child, os.WNOHANG)[0]:
        saves += 1
        save(c, "msync", b"%8d" % saves)
        time.sleep(0.05)
        if (found := read(c, "msync")) != b"%8d" % saves:
            lost.append((saves, found))
    pages.close()
    os.close(fd)
    return bool(lost), f"{len(lost)} of {saves} saves were undone; (saved, read back): {lost[:3]}"


def main():
    cases = [case for case in (nine_places, large_mapping, unmapped, unmapped_then_paused, with_msync) if case.__name__ in sys.argv or not sys.argv[1:]]
    with tempfile.TemporaryDirectory() as home, Cluster(shutil.which("larkfs"), f"{home}/c", 5, "--capacity", "256MiB") as c:
        c.up()
        watchdog = threading.Timer(150, lambda: [os.killpg(it.pid, signal.SIGKILL) for it in c.processes.values()])
        watchdog.daemon = True
        watchdog.start()
        results = [(case.__name__, *case(c)) for case in cases]
    for name, lost, words in results:
        say(f"{name}: {'SAVED WRITE LOST' if lost else 'kept'}; {words}")
    return int(any(lost for _, lost, _ in results))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (AssertionError, OSError) as error:
        say("could not set the case up:", repr(error))
        sys.exit(2)
