"""New files whose writes go to a twin (journal/twins.md). With `plain`, the same calls are made without twins.

Exits 1 if a byte or a size is wrong.
"""
from kernel_cases import *

if "plain" in sys.argv:
    sys.argv.remove("plain")
else:
    os.environ["LARKFS_EXPERIMENTAL_TWINS"] = "1"


def create(path):
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)


def saves_in_small_calls(_, a, b, c):
    data, times, wrong = memoryview(os.urandom(20 * MIB)), [], 0
    for _ in range(5):
        began, fd = time.time(), create(a + ".new")
        for at in range(0, len(data), PAGE):
            os.write(fd, data[at:at + PAGE])
        written = time.time()
        os.fchmod(fd, 0o640), os.close(fd), os.rename(a + ".new", a)
        times.append(f"{(written - began) * 1e6 * PAGE / len(data):.1f} us a call, {(time.time() - began) * 1e3:.0f} ms")
        wrong += contents(b, 0, 2 * len(data)) != data
    return wrong, f"{wrong} saves were wrong; " + "; ".join(times)


def beside(a, b, meanwhile, expected):
    """The writer has 6,000 unsaved bytes, and adds 100 afterwards."""
    fd = create(a)
    os.write(fd, b"1" * 6000)
    sizes = os.fstat(fd).st_size, os.lseek(fd, 0, os.SEEK_END)
    os.pwrite(fd, b"1", 5999), meanwhile(fd), os.write(fd, b"2" * 100), os.close(fd)
    found = [contents(path, 0, MIB) for path in (a, b)]
    return sizes != (6000, 6000) or found != [expected + b"2" * 100] * 2, f"sizes {sizes}, and then {list(map(len, found))}"


def a_reader_here(_, a, b, c):
    seen = []
    is_wrong, said = beside(a, b, lambda _: seen.append(contents(a, 0, MIB)), b"1" * 6000)
    return is_wrong or seen != [b"1" * 6000], said


def a_reader_elsewhere(_, a, b, c):
    return beside(a, b, lambda _: contents(c), b"1" * 6000)


def a_writer_here(_, a, b, c):
    return beside(a, b, lambda _: save(a, b"9", 5000), b"1" * 5000 + b"9" + b"1" * 999)


def a_writer_elsewhere(_, a, b, c):
    return beside(a, b, lambda _: save(c, b"9", 5000), b"1" * 5000 + b"9" + b"1" * 999)


def a_truncation_here(_, a, b, c):
    return beside(a, b, lambda fd: os.ftruncate(fd, 10), b"1" * 10 + bytes(5990))


def a_truncation_elsewhere(_, a, b, c):
    return beside(a, b, lambda _: os.truncate(c, 10), b"1" * 10 + bytes(5990))


def a_pause(cluster, a, b, c):
    def pause(_):
        cluster.signal(0, signal.SIGSTOP), time.sleep(4), cluster.signal(0, signal.SIGCONT)
    return beside(a, b, pause, b"1" * 6000)


def a_mapping_here(_, a, b, c):
    """Nothing drops a twin's pages yet, so this shows old bytes."""
    fd = create(a)
    os.write(fd, b"1" * PAGE)
    map = Map(os.open(a, os.O_RDONLY), PAGE, mmap.PROT_READ)
    map.load(0, 1), save(b, b"9")
    return (byte := map.load(0, 1)) != b"9", f"after another machine's save of 9, the mapping has {byte}"


main([saves_in_small_calls, a_reader_here, a_reader_elsewhere, a_writer_here, a_writer_elsewhere, a_truncation_here,
      a_truncation_elsewhere, a_pause, a_mapping_here])
