"""On a node that runs and is in touch, a mapping shows no old bytes after another node's fsync has returned.

One node saves a rising number. A process on another node loads it from a mapping, and compares it with the last number
whose fsync had returned before the load. SIGBUS is an honest answer. Exits 1 on an old number.
"""
from kernel_cases import *

import random, resource, signal, termios
SIZE = 64 * PAGE
LAST = SIZE - 8
PR_SET_NAME = 15


def watch(path, other_path, meanwhile):
    save(other_path, bytes(SIZE))
    shared = mmap.mmap(-1, PAGE)
    words = memoryview(shared).cast("Q")  # The confirmed number, loads, old ones, the longest run of those in µs, stop.

    def load():
        fd = os.open(path, os.O_RDONLY)
        map, since = Map(fd, SIZE, mmap.PROT_READ), None
        while not words[4]:
            confirmed, now = words[0], time.time()
            is_old = struct.unpack("Q", map.load(LAST, 8))[0] < confirmed
            since = (since or now) if is_old else None
            words[1], words[2] = words[1] + 1, words[2] + is_old
            words[3] = max(words[3], int((now - (since or now)) * 1e6))

    def saver():
        fd = os.open(other_path, os.O_WRONLY)
        while not words[4]:
            os.pwrite(fd, struct.pack("Q", words[0] + 1), LAST), os.fsync(fd)
            words[0] += 1
            time.sleep(0.002)
        os.close(fd)
    child, saving = in_child(load), in_background(saver)
    time.sleep(0.5)
    meanwhile()
    words[4] = 1
    saving.join(), os.waitpid(child, 0)
    return words[2], f"{words[2]} of {words[1]} loads were old, amid {words[0]} saves; for {words[3] / 1000:.1f} ms in a row at most"


def at_rest(_, a, b, c):
    return watch(a, b, lambda: time.sleep(3))


def amid_ftruncate(_, a, b, c):
    """A third program, on the mapping's node, stores to the first page and then lengthens the file."""
    def grow():
        fd = os.open(a, os.O_RDWR)
        map, end, size = Map(fd, PAGE), time.time() + 15, SIZE
        while time.time() < end:
            size += PAGE
            map.store(0, b"s"), os.ftruncate(fd, size)
        map.unmap(), os.close(fd)
    return watch(a, b, grow)


def amid_ftruncate_on_both(_, a, b, c, prepare=lambda: None, seconds=15):
    """As before, but the other node cuts its number off again. Once that has returned, no load may find the number."""
    save(b, bytes(SIZE))
    words = memoryview(mmap.mmap(-1, PAGE)).cast("Q")  # The last number that was cut off, loads, old ones, stop.

    def load():
        map = Map(os.open(a, os.O_RDONLY), SIZE, mmap.PROT_READ)
        prepare()
        while not words[3]:
            cut_off = words[0]
            words[1], words[2] = words[1] + 1, words[2] + (0 < struct.unpack("Q", map.load(LAST, 8))[0] <= cut_off)

    def resize(path, step):
        fd = os.open(path, os.O_RDWR)
        map = Map(fd, PAGE)
        while not words[3]:
            step(fd, map)

    def grow(fd, map):
        map.store(0, b"s"), os.ftruncate(fd, SIZE + random.randrange(100 * PAGE))

    def save_and_cut(fd, map):
        os.pwrite(fd, struct.pack("Q", words[0] + 1), LAST), os.fsync(fd), time.sleep(random.uniform(0, 0.01))
        map.store(1, b"t"), os.ftruncate(fd, LAST)
        words[0] += 1
        time.sleep(0.02)
    children = [in_child(it) for it in (load, lambda: resize(a, grow), lambda: resize(b, save_and_cut))]
    time.sleep(seconds)
    words[3] = 1
    [os.waitpid(it, 0) for it in children]
    return words[2], f"{words[2]} of {words[1]} loads were old, amid {words[0]} truncations"


def never_found(cluster, a, b, c):
    """The program that loads takes the name of a guard, which no guard holds. It stands for one that a slow search has yet to reach."""
    return amid_ftruncate_on_both(cluster, a, b, c, lambda: libc.prctl(PR_SET_NAME, b"lark-guard"), seconds=5)


def on_a_crowded_machine(cluster, a, b, c):
    """As `amid_ftruncate`, where a search of all processes is slow. The program that loads is none of the file's latest readers."""
    def hoard():
        limit = min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], 19_000)
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
        fd = os.open("/dev/null", os.O_RDONLY)
        for _ in range(limit - 100):
            os.dup(fd)
        time.sleep(60)

    def read_in_new_threads():
        map = Map(os.open(a, os.O_RDONLY), SIZE, mmap.PROT_READ)
        while True:
            in_background(lambda: (os.close(os.open(a, os.O_RDONLY)), map.load(LAST, 8))).join()

    def grow():
        fd = os.open(a, os.O_RDWR)
        map, size = Map(fd, PAGE), SIZE
        while True:
            size += PAGE
            map.store(0, b"s"), os.ftruncate(fd, size)

    def meanwhile():
        others = [in_child(read_in_new_threads), in_child(grow)]
        time.sleep(15)
        end(others)

    def end(children):
        [os.kill(it, signal.SIGKILL) for it in children], [os.waitpid(it, 0) for it in children]
    crowd = [in_child(hoard) for _ in range(100)]
    try:
        return watch(a, b, meanwhile)
    finally:
        end(crowd)


def fionread(_, a, b, c):
    """Not a mapping, but the kernel answers it from the same size."""
    save(a, b"x" * 1000)
    fd = os.open(a, os.O_RDONLY)
    os.truncate(b, 10), time.sleep(1)
    count = struct.unpack("i", fcntl.ioctl(fd, termios.FIONREAD, bytes(4)))[0]
    os.close(fd)
    return count != 10, f"a second after another node's truncation to 10 bytes, FIONREAD gave {count}"


def clean_stop(cluster, a, b, c):
    """The mapping's node is stopped with SIGTERM, as for an upgrade."""
    def stop():
        cluster.stop(0), time.sleep(1)
    outcome = watch(a, b, stop)
    cluster.start(0), cluster.wait(lambda: cluster.is_mounted(0))
    return outcome


main([at_rest, amid_ftruncate, amid_ftruncate_on_both, never_found, on_a_crowded_machine, fionread, clean_stop])
