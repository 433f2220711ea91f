"""A read whose buffer is a shared mapping of another file must leave its bytes in that file.

Every read is direct I/O, so the kernel pins the buffer's pages while it waits. If the mapped file's pages are dropped
meanwhile, the bytes go into pages that no longer belong to it. No fault is needed.
Exits 1 if read and msync both succeed, and bytes are missing.
"""
from kernel_cases import *
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import LastingRing

libc.pread.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long]
SIZE, STEP = 32 * MIB, 256 * 1024


def copy(source, target, start, end, flags=0):
    """Reads a part of `source` into a mapping of the same part of `target`."""
    given, fd = os.open(source, os.O_RDONLY | flags), os.open(target, os.O_RDWR)
    map, at = Map(fd, end - start, offset=start), start
    while at < end:
        count = libc.pread(given, map.at + at - start, min(STEP, end - at), at)
        if count <= 0:
            raise OSError(ctypes.get_errno(), "pread")
        at += count
    map.sync(), map.unmap(), os.close(fd), os.close(given)


def prepare(path):
    data = os.urandom(SIZE)
    save(path + ".source", data), save(path, b"\0", SIZE + PAGE)
    return data


def verdict(data, path, workers):
    [it.join() for it in workers]
    if errors := [it.result[0] for it in workers if it.result[0]]:
        return False, f"a call failed, which is honest: {errors[0]}"
    found = contents(path, 0, SIZE)
    wrong = [at for at in range(0, SIZE, PAGE) if found[at:at + PAGE] != data[at:at + PAGE]]
    zeroes = sum(found[at:at + PAGE] == bytes(PAGE) for at in wrong)
    return wrong, f"every call succeeded; {len(wrong)} of {SIZE // PAGE} pages are wrong, and {zeroes} of those are zeroes"


def alone(_, a, b, c):
    return verdict(prepare(b), c, [in_background(lambda: copy(a + ".source", a, 0, SIZE))])


def workers_on_one_node(_, a, b, c):
    """Four workers each map their own parts of the output, of 1 MiB each. Each mmap drops all of the file's pages."""
    def work(first):
        for start in range(first * MIB, SIZE, 4 * MIB):
            copy(a + ".source", a, start, start + MIB)
    for _ in range(5):
        outcome = verdict(prepare(b), c, [in_background(lambda first=first: work(first)) for first in range(4)])
        if outcome[0]:
            break
        os.unlink(b)
    return outcome


def another_node_saves_other_pages(_, a, b, c):
    data = prepare(b)
    other, worker = os.open(b, os.O_WRONLY), in_background(lambda: copy(a + ".source", a, 0, SIZE))
    while worker.is_alive():
        os.pwrite(other, b"x", SIZE + PAGE), os.fsync(other)
    os.close(other)
    return verdict(data, c, [worker])


def a_short_pause(cluster, a, b, c):
    """One program, and nobody else touches the file. Its node stands still for three seconds, three times."""
    data = prepare(b)
    worker = in_background(lambda: copy(a + ".source", a, 0, SIZE))
    for _ in range(3):
        time.sleep(0.03)
        if worker.is_alive():
            cluster.signal(0, signal.SIGSTOP), time.sleep(3), cluster.signal(0, signal.SIGCONT), os.listdir(cluster.mounts[0])
    return verdict(data, c, [worker])


def workers_of_a_ring(_, a, b, c):
    """As workers_on_one_node, through io_uring, while another node saves other pages. No entry stays in its ring."""
    def work(first):
        ring, given, fd = LastingRing(), os.open(a + ".source", os.O_RDONLY), os.open(a, os.O_RDWR)
        for start in range(first * MIB, SIZE, 4 * MIB):
            map = Map(fd, MIB, offset=start)
            for at in range(0, MIB, STEP):
                ring.submit((ring.READ, ring.BY_WORKER, given, start + at, map.at + at, STEP, 0)), ring.erase_entries()
                try:
                    assert ring.result() == STEP
                except BlockingIOError:
                    refusals.append(at), libc.pread(given, map.at + at, STEP, start + at)
            map.sync(), map.unmap()
        os.close(fd), os.close(given)
    data, refusals = prepare(b), []
    other, workers = os.open(b, os.O_WRONLY), [in_background(lambda first=first: work(first)) for first in range(4)]
    while any(it.is_alive() for it in workers):
        os.pwrite(other, b"x", SIZE + PAGE), os.fsync(other), time.sleep(0.1)
    os.close(other), say(f"{len(refusals)} of {SIZE // STEP} reads got EAGAIN")
    return verdict(data, c, workers)


def from_a_local_disk(cluster, a, b, c):
    """As workers_on_one_node, with O_DIRECT. It runs only when it is named."""
    data, source = prepare(b), f"{cluster.home}/source"
    save(source, data)

    def work(first):
        for start in range(first * MIB, SIZE, 4 * MIB):
            copy(source, a, start, start + MIB, os.O_DIRECT)
    return verdict(data, c, [in_background(lambda first=first: work(first)) for first in range(4)])


main([alone, workers_on_one_node, another_node_saves_other_pages, a_short_pause, workers_of_a_ring, *[from_a_local_disk] * bool(sys.argv[1:])])
