"""On a paused node whose guard runs, a mapping or a copy shows nothing old after another node's fsync, and loses no store.

A program that waits, gets an error or is ended has had an honest answer. Exits 1 on old bytes or a lost store.
The case `large` needs 10 GiB of free memory, and no disk. Set GIB to try another size.
"""
from kernel_cases import *

import pickle, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def through_a_pause(cluster, program, change, wait=0, look_time=1):
    """Runs the generator `program` in a process of its own, in three steps: before node 0 is paused, after the change
    has been saved, and once the node runs again. Returns what the last two yield, or None where it waited or died."""
    (orders, order), (reports, report) = os.pipe(), os.pipe()
    if (child := os.fork()) == 0:
        try:
            for value in program():
                os.write(report, pickle.dumps(value)), os.read(orders, 1)
        finally:
            os._exit(0)
    os.close(report)

    def heard(limit):
        packet = select.select([reports], [], [], limit)[0] and os.read(reports, 1 << 16)
        return (pickle.loads(packet),) if packet else None
    assert heard(100), "the program did not get ready"
    time.sleep(0.5)  # The guard opens a mapped file in the background.
    cluster.signal(0, signal.SIGSTOP)
    change(), time.sleep(wait), os.write(order, b"xxx")
    early = heard(look_time + 1)
    guards = common.children_of(cluster.processes[0].pid)
    cluster.guard_threads = max((len(os.listdir(f"/proc/{it}/task")) for it in guards), default=0)
    cluster.signal(0, signal.SIGCONT)
    early or heard(60)
    late = heard(60)
    os.waitpid(child, 0)
    if cluster.processes[0].poll() is not None:
        cluster.start(0), cluster.wait(lambda: cluster.is_mounted(0))
    return early and early[0], late and late[0]


def all_at_once(looks):
    """What each look has given after a second, or None if it is waiting."""
    threads = [in_background(look) for look in looks]
    time.sleep(1)
    return [it.result[0] if it.result else None for it in threads]


def loads(cluster, a, b, stored):
    def program():
        map = Map(os.open(a, os.O_RDWR), 8 * PAGE)
        map.load(0, 8 * PAGE), [map.store(page * PAGE, b"s") for page in range(stored)]
        yield
        yield all_at_once(lambda page=page: map.load(page * PAGE + 2000, 1) for page in range(8))
    save(b, b"o" * 8 * PAGE)
    old = (through_a_pause(cluster, program, lambda: save(b, b"N" * 8 * PAGE), wait=3)[0] or []).count(b"o")
    return old, f"3 s after the other node's fsync, {old} of 8 loads gave the old byte"


def clean_pages(cluster, a, b, c):
    """The form that is cured already."""
    return loads(cluster, a, b, 0)


def dirty_pages(cluster, a, b, c):
    """Each page has a store to its first byte. The loads are of other bytes."""
    return loads(cluster, a, b, 8)


def store_of_the_old_value(cluster, a, b, c):
    """After the other node's fsync has returned, a program stores what the bytes held before, and calls msync."""
    def program():
        map = Map(os.open(a, os.O_RDWR), 8 * PAGE)
        [map.store(page * PAGE, b"s") for page in range(8)]
        yield
        yield map.store(5 * PAGE + 2000, b"oooo")
        map.sync()
        yield "succeeded"
    save(b, b"o" * 8 * PAGE)
    synced = through_a_pause(cluster, program, lambda: save(b, b"busy", 5 * PAGE + 2000))[1]
    found = contents(c, 5 * PAGE + 2000, 4)
    return synced and found != b"oooo", f"stored oooo after the save of busy; msync {synced or 'failed'}; the file has {found}"


def copy_of_a_dirty_page(cluster, a, b, c):
    """Unlike a load, sendfile does not wait for a page's lock."""
    def program():
        fd, (out, into) = os.open(a, os.O_RDWR), os.pipe()
        Map(fd, 2 * PAGE).store(0, b"s")
        yield
        yield os.read(out, os.sendfile(into, fd, 2000, 3))
    save(b, b"o" * 2 * PAGE)
    early = through_a_pause(cluster, program, lambda: save(b, b"new", 2000))[0]
    return early == b"ooo", f"after the other node's fsync, a copy gave {early}"


def dirty_last_page(cluster, a, b, c):
    """The gap that the documents list: a copy stops at the old end, if the last page has a store."""
    def program():
        fd, (_, into) = os.open(a, os.O_RDWR), os.pipe()
        Map(fd, 3).store(0, b"s")
        yield
        yield os.sendfile(into, fd, 3, 100)
    save(b, b"old")
    early = through_a_pause(cluster, program, lambda: save(b, b"er", 3))[0]
    return early == 0, f"a copy of the 2 bytes that were added gave {early}"


def many_dirty_files(cluster, a, b, c):
    """1,000 small files each have a store that is not yet written. The copy is of another file, which has none."""
    def program():
        maps = [Map(os.open(f"{a}/{name}", os.O_RDWR), 3) for name in names[:-1]]
        clean, (out, into) = os.open(f"{a}/{names[-1]}", os.O_RDONLY), os.pipe()
        copy = lambda offset: os.read(out, count) if (count := os.sendfile(into, clean, offset, 100)) else b""
        copy(0), [map.store(0, b"s") for map in maps], time.sleep(1)
        yield
        yield copy(3)
    os.mkdir(b)
    common.each(lambda name: save(f"{b}/{name}", b"old"), range(1001))
    names = sorted(range(1001), key=lambda name: os.stat(f"{b}/{name}").st_ino)
    early = through_a_pause(cluster, program, lambda: save(f"{b}/{names[-1]}", b"newer"), look_time=4)[0]
    return early == b"", f"a copy of the bytes that were added gave {early}; the guard had {cluster.guard_threads} threads"


def large(cluster, a, b, c):
    """A pack is mapped and has been read. It is all holes, but for its last page."""
    def program():
        map, old_for = Map(os.open(a, os.O_RDONLY), size, mmap.PROT_READ), [0]
        [map.load(offset, 1) for offset in range(PAGE - 1, size, 16 * PAGE)], map.load(size - 1, 1)
        yield

        def look(began=time.time()):
            while map.load(size - 1, 1) == b"o":
                old_for[0] = time.time() - began
        in_background(look).join(3)
        yield old_for[0]
    size = int(os.environ.get("GIB", 10)) * 1024 * MIB
    save(b, b"o" * PAGE, size - PAGE)
    old_for = through_a_pause(cluster, program, lambda: save(b, b"N", size - 1), look_time=3)[0] or 0
    return old_for, f"loads gave the old byte for {old_for:.3f} s after the other node's fsync"


main([clean_pages, dirty_pages, store_of_the_old_value, copy_of_a_dirty_page, dirty_last_page, many_dirty_files, large])
