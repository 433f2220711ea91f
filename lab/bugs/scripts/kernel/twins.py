"""New and emptied files, whose writes go to a twin (journal/twins.md).

Exits 1 if a byte, a size or a time is wrong, or if a plain save has not kept its twin.
"""

import functools
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

from kernel_cases import *
from mounts import Program

os.environ["LARKFS_TWINS"] = "true"
if "nr_writeback_temp" in Path("/proc/vmstat").read_text():
    print("SKIPPED twins, which take Linux 6.16")
    sys.exit(0)
ONES, Verdict = b"1" * 6000, tuple[bool, str]


def twins(cluster: Any) -> tuple[float, float]:
    """How many the first node has made, and how many of them it has retired."""
    meters = cluster.meters(0)
    return meters.get("mount_twins_total", 0), meters.get("mount_twins_retired_total", 0)


def create(cluster: Any, path: str, access: int = os.O_RDWR) -> int:
    """The file has 6,000 bytes that only the kernel knows of."""
    before, fd = twins(cluster)[0], os.open(path, access | os.O_CREAT | os.O_TRUNC)
    if twins(cluster)[0] != before + 1:
        raise LookupError("the file has no twin")
    os.write(fd, ONES)
    return fd


def compare(*pairs: tuple[Any, Any]) -> Verdict:
    wrong = [
        f"{number}: {found!r:.60} is not {wanted!r:.60}"
        for number, (found, wanted) in enumerate(pairs)
        if found != wanted
    ]
    return bool(wrong), "; ".join(wrong) or "all is as written"


def outcome(call: Callable[[int], None], fd: int) -> str | None:
    try:
        call(fd)
    except OSError as error:
        return error.strerror
    return None


def whole(path: str) -> bytes:
    return contents(path, 0, 512 * MIB)


def plain_saves(cluster: Any, a: str, b: str, c: str) -> Verdict:
    """Each is made twice, so that the second goes over the first."""
    # A new cluster may take a moment to allow them.
    cluster.wait(lambda: save(a + "trial", b"1") or os.unlink(a + "trial") or twins(cluster)[0], 30)
    data, before, found = os.urandom(3 * MIB + 17), twins(cluster), []

    def by_python() -> None:
        with open(a, "wb") as file:
            file.writelines(data[at : at + 1000] for at in range(0, len(data), 1000))

    def by_mkstemp() -> None:
        fd, draft = tempfile.mkstemp(dir=os.path.dirname(a))
        os.write(fd, bytes(8) + data[8:5000]), os.fsync(fd), os.write(fd, data[5000:]), os.pwrite(fd, data[:8], 0)
        found.append(
            ((os.fstat(fd).st_size, os.lseek(fd, 0, os.SEEK_END), os.pread(fd, 9, 0)), (len(data), len(data), data[:9]))
        )
        os.fchmod(fd, 0o640), os.close(fd), os.rename(draft, a)

    def by_shell() -> None:
        subprocess.run(
            ["sh", "-c", '{ dd bs=4k count=100 iflag=fullblock; cat; } > "$0" 2> /dev/null', a], input=data, check=True
        )

    for way in 2 * [by_python, by_mkstemp, by_shell]:
        way(), found.append((whole(b), data)), found.append((whole(a), data))
    made, retired = (now - then for now, then in zip(twins(cluster), before, strict=True))
    # One that empties a file gets none while an errand still has that open.
    return compare((made - retired >= 4, True), *found)


def a_save_longer_than_the_buffer(cluster: Any, a: str, b: str, c: str) -> Verdict:
    fd, block = create(cluster, a), os.urandom(MIB)
    [os.pwrite(fd, block, number * MIB) for number in range(140)]
    # The kernel has dropped that page by now.
    os.pwrite(fd, b"late", MIB + 5), os.close(fd)
    return compare((whole(b), block + block[:5] + b"late" + block[9:] + 138 * block))


def beside(name: str, meanwhile: Callable[[Any, int, str, str], Any], expected: bytes) -> Callable[..., Verdict]:
    """The writer adds 100 bytes afterwards, and reads all back if it can."""

    def case(cluster: Any, a: str, b: str, c: str) -> Verdict:
        found, wanted = [], expected[:6000].ljust(6000, b"\0") + b"2" * 100 + expected[6100:]
        for access in os.O_WRONLY, os.O_RDWR:
            fd = create(cluster, f"{a}{access}", access)
            meanwhile(cluster, fd, f"{a}{access}", f"{c}{access}")
            if access == os.O_RDWR:
                found.append((os.pread(fd, MIB, 0), expected))
            found.append((os.fstat(fd).st_size, len(expected)))
            os.write(fd, b"2" * 100), found.append((whole(f"{a}{access}"), wanted)), os.close(fd)
            found += [(whole(f"{path}{access}"), wanted) for path in (a, b)]
        return compare(*found)

    case.__name__ = name
    return case


def pause(cluster: Any, *_: Any) -> None:
    cluster.signal(0, signal.SIGSTOP), time.sleep(3), cluster.signal(0, signal.SIGCONT)


def restart(cluster: Any, *_: Any) -> None:
    subprocess.run(["larkfs", "restart", "--out-of-turn", cluster.mounts[0]], check=True, capture_output=True)


def punch(fd: int) -> None:
    libc.fallocate(fd, 3, ctypes.c_long(10), ctypes.c_long(5000))


PATCHED = ONES[:5000] + b"9" + ONES[5001:]
BESIDE = [
    beside("a_reader_here", lambda _, fd, here, there: whole(here), ONES),
    beside("a_reader_elsewhere", lambda _, fd, here, there: whole(there), ONES),
    beside("a_writer_here", lambda _, fd, here, there: save(here, b"9", 5000), PATCHED),
    beside("a_writer_elsewhere", lambda _, fd, here, there: save(there, b"9", 5000), PATCHED),
    beside("a_growth_here", lambda _, fd, here, there: save(here, b"9", 9000), ONES + bytes(3000) + b"9"),
    beside("a_growth_elsewhere", lambda _, fd, here, there: save(there, b"9", 9000), ONES + bytes(3000) + b"9"),
    beside("a_truncation_here", lambda _, fd, here, there: os.ftruncate(fd, 10), ONES[:10]),
    beside("a_truncation_elsewhere", lambda _, fd, here, there: os.truncate(there, 10), ONES[:10]),
    beside("a_lengthening_here", lambda _, fd, here, there: os.ftruncate(fd, 9000), ONES + bytes(3000)),
    beside("an_allocation", lambda _, fd, here, there: os.posix_fallocate(fd, 0, 9000), ONES + bytes(3000)),
    beside("a_hole", lambda _, fd, here, there: punch(fd), ONES[:10] + bytes(5000) + ONES[5010:]),
    beside("a_pause", pause, ONES),
    beside("a_restart", restart, ONES),
]


def a_crash(cluster: Any, a: str, b: str, c: str) -> Verdict:
    """The handle with unsaved writes fails, and its file cannot be renamed. The one that had saved all goes on."""
    program = Program()
    program(f"saved, unsaved = (os.open({a!r} + end, os.O_RDWR | os.O_CREAT) for end in ('saved', ''))")
    program(f"os.write(saved, {ONES!r}), os.fsync(saved), os.write(unsaved, {ONES!r})")
    cluster.processes[0].kill(), cluster.processes[0].wait(), cluster.start(0)
    calls = (
        "os.write(unsaved, b'2')",
        "os.close(unsaved)",
        f"os.rename({a!r}, {a!r} + 'new')",
        "os.write(saved, b'2')",
        "os.close(saved)",
    )
    outcomes = list(map(program, calls))
    # On a slow host the writes may have been saved by themselves.
    lost = (outcomes[:3], ["EIO"] * 3) if outcomes[0] != 1 else (whole(b + "new"), ONES + b"2")
    return compare(lost, (outcomes[3:], [1, None]), (whole(b + "saved"), ONES + b"2"))


def the_death_of_node_and_keeper(cluster: Any, a: str, b: str, c: str) -> Verdict:
    """Nothing may keep the hidden mount alive, or the writer could never end."""
    program = Program()
    program(f"os.write(os.open({c!r}, os.O_RDWR | os.O_CREAT), {ONES!r})")
    node, keeper = cluster.processes[2], int((cluster.disk(2) / "data/keeper").read_text().split()[0])
    node.send_signal(signal.SIGSTOP), os.kill(keeper, signal.SIGKILL), node.kill(), program.process.kill()
    return compare((cluster.wait(lambda: program.process.poll() is not None, 30), True))


def a_second_openers_mapping(cluster: Any, a: str, b: str, c: str) -> Verdict:
    fd, second = create(cluster, a, os.O_WRONLY), os.open(a, os.O_RDWR)
    map = Map(second, 3 * PAGE)
    os.close(second)
    found = [(map.load(0, 1), b"1")]
    save(b, b"9"), save(b, b"8", 2 * PAGE), found.append((map.load(0, 1) + map.load(2 * PAGE, 1), b"98"))
    os.write(fd, b"2"), os.close(fd), found.append((map.load(6000, 1), b"2"))
    map.store(1, b"s"), save(b, b"7", 2), map.store(3, b"t"), map.unmap()
    return compare(*found, (contents(c, 0, 5), b"9s7t1"))


def its_own_mapping(cluster: Any, a: str, b: str, c: str) -> Verdict:
    map = Map(fd := create(cluster, a), 6000)
    map.store(0, b"a"), os.pwrite(fd, b"b", 1), os.close(fd)
    found = contents(b, 0, 3)
    map.store(2, b"c"), map.unmap()
    return compare((found, b"ab1"), (contents(b, 0, 4), b"abc1"))


def a_mapping_on_a_frozen_node(cluster: Any, a: str, b: str, c: str) -> Verdict:
    map = Map(fd := create(cluster, a), 6000)
    os.fsync(fd), map.load(0, 1), cluster.signal(0, signal.SIGSTOP), save(b, b"9")
    looks = [in_background(lambda: map.load(0, 1)), in_background(lambda: os.pread(fd, 1, 0))]
    time.sleep(0.3), cluster.signal(0, signal.SIGCONT), [it.join() for it in looks], map.unmap(), os.close(fd)
    return compare(*((it.result, [b"9"]) for it in looks))


def a_save_beside_an_absent_machines_page(cluster: Any, a: str, b: str, c: str) -> Verdict:
    os.fsync(fd := create(cluster, a))
    os.pwrite(fd, b"2", 100), os.pwrite(fd, b"3", 7000), cluster.signal(0, signal.SIGSTOP)
    save(b, b"8", 0), save(b, b"9", 6500), cluster.signal(0, signal.SIGCONT), os.close(fd)
    return compare((whole(c), b"8" + ONES[:99] + b"2" + ONES[101:] + bytes(500) + b"9" + bytes(499) + b"3"))


def scattered_writes_and_a_pause(cluster: Any, a: str, b: str, c: str) -> Verdict:
    """They go from the end to the start, and the kernel sends them the other way."""
    fd, places = create(cluster, a), range(2 * PAGE * 20_000, PAGE, -2 * PAGE)
    writer = in_background(lambda: [os.pwrite(fd, b"2", at) for at in places])
    time.sleep(0.1), cluster.signal(0, signal.SIGSTOP)
    saved = whole(b)
    cluster.signal(0, signal.SIGCONT), writer.join(), os.close(fd)
    seen = [saved[at : at + 1] == b"2" for at in places]
    return compare((seen, sorted(seen, reverse=True)), (whole(b).count(b"2"), len(places)))


def a_reader_that_opens_as_it_is_emptied(cluster: Any, a: str, b: str, c: str) -> Verdict:
    def open_after(pause: float) -> int:
        time.sleep(pause)
        return os.open(a, os.O_RDONLY)

    lengths = set()
    for number in range(200):
        save(a, ONES)
        reader = in_background(functools.partial(open_after, number * 1e-5))
        # One thread's run of small files would get no twins.
        writer = in_background(lambda: os.open(a, os.O_WRONLY | os.O_TRUNC))
        reader.join(), writer.join()
        fd = writer.result[0]
        os.write(fd, b"2"), lengths.add(len(os.pread(reader.result[0], MIB, 0)))
        os.close(fd), os.close(reader.result[0])
    return compare((lengths, {1}))


def appends(cluster: Any, a: str, b: str, c: str) -> Verdict:
    fd = create(cluster, a, os.O_WRONLY)
    os.pwritev(fd, [b"a"], 0, os.RWF_APPEND), save(b, b"b", 0, os.O_APPEND), os.pwritev(fd, [b"c"], 0, os.RWF_APPEND)
    fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND), os.fsync(fd)
    # This kernel is not told of the growth before the append has taken its aim.
    cluster.signal(0, signal.SIGSTOP), save(b, b"d", 0, os.O_APPEND)
    late = in_background(lambda: os.write(fd, b"e"))
    time.sleep(0.3), cluster.signal(0, signal.SIGCONT), late.join(), os.close(fd)
    return compare((whole(c), ONES + b"abcde"))


def an_absent_machines_append(cluster: Any, a: str, b: str, c: str) -> Verdict:
    """As `make` does to its output, and `fdopen` for "a"."""
    os.fsync(fd := create(cluster, a, os.O_WRONLY))
    fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND), os.write(fd, b"a"), cluster.signal(0, signal.SIGSTOP)
    save(b, b"b", 0, os.O_APPEND), cluster.signal(0, signal.SIGCONT)
    return compare((outcome(os.close, fd), None), (sorted(whole(c)), sorted(ONES + b"ab")))


def a_save_beside_an_absent_machines_mapped_page(cluster: Any, a: str, b: str, c: str) -> Verdict:
    map = Map(fd := create(cluster, a), 6000)
    map.load(0, 1), os.fsync(fd), os.pwrite(fd, b"2", 100), cluster.signal(0, signal.SIGSTOP)
    save(b, b"9"), cluster.signal(0, signal.SIGCONT), map.unmap()
    return compare((outcome(os.close, fd), None), (whole(c), b"9" + ONES[:99] + b"2" + ONES[101:]))


def an_exit_beside_a_writer(cluster: Any, a: str, b: str, c: str) -> Verdict:
    """The child has a mapping and no descriptor, so its exit saves its store."""

    def store() -> None:
        map = Map(fd, 6000)
        os.close(fd), os.write(tell_parent, b"."), os.read(hear_parent, 1), map.store(0, b"s")

    fd, (hear_child, tell_parent), (hear_parent, tell_child) = create(cluster, a), os.pipe(), os.pipe()
    child = in_child(store)
    os.read(hear_child, 1), os.write(fd, b"2"), os.write(tell_child, b"."), os.waitpid(child, 0)
    cluster.signal(0, signal.SIGSTOP)
    found = contents(b, 0, 1)
    cluster.signal(0, signal.SIGCONT), os.close(fd)
    return compare((found, b"s"))


def stores_beside_other_calls(cluster: Any, a: str, b: str, c: str) -> Verdict:
    """Before each of these, Linux writes back only the visible inode's pages."""
    fds = [create(cluster, a + name) for name in ("read", "synced", "closed")]
    logs = [os.open(a + name, os.O_RDWR | os.O_APPEND) for name in ("read", "synced", "closed")]
    maps = [Map(fd, 6000) for fd in fds]
    [map.store(0, b"s") for map in maps]
    found = [os.pread(logs[0], 1, 0)]
    os.fsync(fds[1]), os.close(fds.pop()), cluster.signal(0, signal.SIGSTOP)
    found += [contents(b + name, 0, 1) for name in ("synced", "closed")]
    cluster.signal(0, signal.SIGCONT), [map.unmap() for map in maps], list(map(os.close, fds + logs))
    return compare(*((it, b"s") for it in found))


def a_removal_from_its_mapping_beside_writes(cluster: Any, a: str, b: str, c: str) -> Verdict:
    """The removal may be refused, but no write may be lost."""

    def write(fd: int, begun: threading.Event) -> None:
        for number in range(400):
            os.write(fd, b"2" * 10_000), number == 20 and begun.set()

    found = []
    for name in "abc":
        map, begun = Map(fd := create(cluster, a + name), PAGE), threading.Event()
        writer = in_background(functools.partial(write, fd, begun))
        begun.wait(), libc.madvise(ctypes.c_void_p(map.at), ctypes.c_size_t(PAGE), mmap.MADV_REMOVE)
        writer.join(), map.unmap(), os.close(fd), found.append((whole(b + name).count(b"2"), 4_000_000))
    return compare(*found)


def a_write_longer_than_the_buffer(cluster: Any, a: str, b: str, c: str) -> Verdict:
    """The node would have to keep all of it."""
    os.fsync(fd := create(cluster, a, os.O_WRONLY))
    before, data = twins(cluster)[1], 65 * os.urandom(MIB)
    os.write(fd, data), os.close(fd)
    return compare((twins(cluster)[1], before + 1), (whole(b), ONES + data))


def many_mappings_on_a_frozen_node(cluster: Any, a: str, b: str, c: str) -> Verdict:
    """Each has a MiB of stores on its way to the node, and no descriptor. None may show an old byte."""

    def store(name: str) -> None:
        os.ftruncate(fd := os.open(a + name, os.O_RDWR | os.O_CREAT), MIB)
        map = Map(fd, MIB)
        os.close(fd), os.write(report, b"."), os.read(hear_store, 1)
        map.store(0, b"s" * MIB), in_child(lambda: look(map)), os.read(hear_end, 1)

    def look(map: Map) -> None:
        map.load(0, MIB), os.write(report, b"."), os.read(hear_look, 1), os.write(report, map.load(0, 1))

    names, (hear_store, tell_store), (hear_look, tell_look) = list(map(str, range(48))), os.pipe(), os.pipe()
    (seen, report), (hear_end, tell_end) = os.pipe(), os.pipe()
    children = [in_child(functools.partial(store, name)) for name in names]
    [os.read(seen, 1) for _ in names], os.write(tell_store, b"." * len(names)), [os.read(seen, 1) for _ in names]
    cluster.signal(0, signal.SIGSTOP), os.write(tell_end, b"." * len(names))
    common.each(lambda name: save(b + name, b"n"), names)
    os.write(tell_look, b"." * len(names)), time.sleep(1)
    old = os.write(report, b".") and os.read(seen, len(names) + 1).count(b"s")
    cluster.signal(0, signal.SIGCONT), [os.waitpid(child, 0) for child in children]
    return compare((old, 0))


def truncations_elsewhere(cluster: Any, a: str, b: str, c: str) -> Verdict:
    """Lowering a twin's size takes its lock, which the writer has nearly all the time."""

    def write() -> None:
        while time.monotonic() < end:
            os.pwritev(fd, [b"2" * 3000], 0, os.RWF_APPEND), os.pread(fd, 9000, 0)

    fd, end = create(cluster, a), time.monotonic() + 3
    writer = in_background(write)
    while time.monotonic() < end:
        os.truncate(b, 100), time.sleep(0.01)
    writer.join(30)
    found = os.pread(fd, 512 * MIB, 0)
    os.close(fd)
    wanted = ONES[:100] + b"2" * 3000 * ((len(found) - 100) // 3000)
    return compare((writer.result, [None]), (found, whole(c)), (found, wanted))


def saves_of_one_size_elsewhere(cluster: Any, a: str, b: str, c: str) -> Verdict:
    """A reader here has the twin emptied, and the save overtakes the answer that would empty the visible inode."""

    def read() -> None:
        while True:
            os.pread(reader, PAGE, 0)

    fd, reader, writer = create(cluster, a), os.open(a, os.O_RDONLY), os.open(b, os.O_WRONLY)
    child, found, end = in_child(read), set(), time.monotonic() + 4
    while time.monotonic() < end:
        os.ftruncate(writer, 0), os.pwrite(writer, bytes(PAGE), 0), os.fsync(writer)
        found.add(len(os.pread(reader, MIB, 0)))
    os.kill(child, signal.SIGKILL), os.waitpid(child, 0), os.close(fd), os.close(reader), os.close(writer)
    return compare((found, {PAGE}))


def the_time_of_the_last_write(cluster: Any, a: str, b: str, c: str) -> Verdict:
    began, fd = time.time(), create(cluster, a)
    written = time.time()
    time.sleep(0.5), os.close(fd)
    return compare((began <= os.stat(b).st_mtime <= written + 0.1, True))


def a_time_that_has_been_shown_stays(cluster: Any, a: str, b: str, c: str) -> Verdict:
    found = []
    for number in range(20):
        fd = create(cluster, f"{a}{number}")
        time.sleep(0.01 * (number % 3))
        shown = [os.fstat(fd).st_mtime_ns for _ in range(50)]
        time.sleep(0.02), os.close(fd), found.append(({*shown, os.stat(f"{b}{number}").st_mtime_ns}, {shown[0]}))
    return compare(*found)


main(
    [
        plain_saves,
        a_save_longer_than_the_buffer,
        *BESIDE,
        a_second_openers_mapping,
        its_own_mapping,
        a_mapping_on_a_frozen_node,
        a_save_beside_an_absent_machines_page,
        scattered_writes_and_a_pause,
        a_reader_that_opens_as_it_is_emptied,
        appends,
        an_absent_machines_append,
        a_save_beside_an_absent_machines_mapped_page,
        an_exit_beside_a_writer,
        stores_beside_other_calls,
        a_removal_from_its_mapping_beside_writes,
        a_write_longer_than_the_buffer,
        many_mappings_on_a_frozen_node,
        truncations_elsewhere,
        saves_of_one_size_elsewhere,
        the_time_of_the_last_write,
        a_time_that_has_been_shown_stays,
        a_crash,
        the_death_of_node_and_keeper,
    ]
)
