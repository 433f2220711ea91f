"""A render node has thousands of textures mapped. A lapse of its lease must cost a bounded number of threads."""

import mmap
import resource
import threading
from concurrent.futures import ThreadPoolExecutor

from keepers import keeper_of
from scenario import *

FILES = 2000
# The guard allows itself 256 at a lapse, and the node's orders take some more.
GUARD_THREADS_MAX = 400


def guard_of(node):
    return keeper_of(node)


@scenario
def a_pause_with_thousands_of_mapped_files_leaves_nothing_stale(a, b, *_):
    def count_threads(guard):
        while not is_over.wait(0.005):
            counts.append(len(os.listdir(f"/proc/{guard}/task")))

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda number: (a / str(number)).write_bytes(b"old"), range(FILES)))
    files = [opened(b / str(number), "r+b" if number % 2 else "rb") for number in range(FILES)]
    maps = [mmap.mmap(file.fileno(), 3, prot=mmap.PROT_READ) for file in files]
    equal({map[:] for map in maps}, {b"old"})
    changed, counts, is_over = (0, 1, FILES // 2, FILES - 2, FILES - 1), [], threading.Event()

    with ThreadPoolExecutor(len(changed) + 1) as pool:
        counter = pool.submit(count_threads, guard_of(fault("none", 1)))
        try:
            with down(1, by="pause"):
                for number in changed:
                    save(a / str(number), b"newer")
                copies = [pool.submit(sent, files[number], 0) for number in changed]
                time.sleep(0.5)
            equal([copy.result() for copy in copies], [b"newer"] * len(changed))
            for number, (file, map) in enumerate(zip(files, maps)):
                contents = b"newer" if number in changed else b"old"
                equal((number, map[:], sent(file, 0)), (number, contents[:3], contents))
                map.close(), file.close()
        finally:
            is_over.set()
    counter.result()
    assert max(counts) <= GUARD_THREADS_MAX, f"the guard had {max(counts)} threads"


@scenario
def many_unanswered_fills_do_not_let_a_copy_of_another_file_stop_short(a, b, *_):
    size, count = 900_000, 30
    for number in range(count):
        (a / str(number)).write_bytes(b"1" * size)
    (a / "grown").write_bytes(b"old")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(count + 1) as pool:
        grown, *files = [stack.enter_context(opened(b / str(name), "rb")) for name in ("grown", *range(count))]
        equal(sent(grown, 0), b"old")
        equal({sent(file, size - 1) for file in files}, {b"1"})
        with down(1, by="pause"):
            fills = [pool.submit(sent, file, 0) for file in files]
            save(a / "grown", b"newer")
            copy = pool.submit(sent, grown, 3)
            time.sleep(0.5)
        equal(copy.result(), b"er")
        equal({len(fill.result()) for fill in fills}, {size})


@scenario
def pages_behind_many_unanswered_fills_and_dirty_pages_are_not_stale(a, b, *_):
    size, count, dirty_pages = 400_000, 60, 600
    for number in range(count):
        (a / str(number)).write_bytes(b"1" * size)
    (a / "dirty").write_bytes(b"1" * (2 * dirty_pages * mmap.PAGESIZE + 1))
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(2 * count + 1) as pool:
        files = [stack.enter_context(opened(b / str(number), "rb")) for number in range(count)]
        equal({sent(file, size - 1) for file in files}, {b"1"})
        dirty = stack.enter_context(opened(b / "dirty"))
        map = stack.enter_context(mmap.mmap(dirty.fileno(), 0))
        equal(map[-1:], b"1")
        for page in range(dirty_pages):
            map[2 * page * mmap.PAGESIZE] = ord("3")
        ends = [(dirty, a / "dirty", len(map) - 1), *((file, a / str(number), size - 1) for number, file in enumerate(files))]
        with down(1, by="pause"):
            fills = [pool.submit(sent, file, 0) for file in files]
            for _, path, last in ends:
                save(path, b"22", last)
            copies = [pool.submit(sent, file, last) for file, _, last in ends]
            time.sleep(0.5)
        map.flush()
        equal((a / "dirty").read_bytes()[: -2 : 2 * mmap.PAGESIZE], b"3" * dirty_pages)
        equal([copy.result() for copy in copies], [b"22"] * len(copies))
        equal({fill.result()[-2:] for fill in fills}, {b"22"})


main()
