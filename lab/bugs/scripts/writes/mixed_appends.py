"""Each of two machines appends to one log by turns with O_APPEND, and with RWF_APPEND through a ring whose entries do not stay.

Meanwhile it asks for the log's size. An append through the ring may be refused. Exits 1 if one that has succeeded is missing.
"""
from kernel_cases import *
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "posix/scenarios"))
from asynchronous import LastingRing

APPENDS = 500


def append(path, access, name, stays_open):
    """Unless it `stays_open`, the descriptor without O_APPEND is opened for each of its appends."""
    appending, ring, accepted = os.open(path, os.O_WRONLY | os.O_APPEND), LastingRing(), []
    kept = os.open(path, access) if stays_open else appending

    def ask():
        while not is_done:
            os.fstat(kept), os.stat(path)

    def append_through_ring(record):
        plain = kept if stays_open else os.open(path, access)
        try:
            ring.begin_write(plain, record, 0, os.RWF_APPEND), ring.erase_entries(), ring.result()
        finally:
            stays_open or os.close(plain)
    is_done = False
    asker = in_background(ask)
    for number in range(APPENDS):
        record = b"%s%08d\n" % (name, number)
        try:
            if number % 2:
                os.write(appending, record)
            else:
                append_through_ring(record)
            accepted.append(record)
        except BlockingIOError:
            pass
    is_done = True
    asker.join(), os.fsync(appending), os.fsync(kept)
    save(f"{path}.{name.decode()}", b"".join(accepted))


def shape(name, access, stays_open=True):
    def case(_, a, b, c):
        save(a, b"")
        for child in in_child(lambda: append(a, access, b"a", stays_open)), in_child(lambda: append(b, access, b"b", stays_open)):
            os.waitpid(child, 0)
        log, *accepted = (set(Path(c + ending).read_bytes().split()) for ending in ("", ".a", ".b"))
        missing = set.union(*accepted) - log
        return bool(missing), f"{len(missing)} of {sum(map(len, accepted))} records are missing"
    case.__name__ = name
    return case


main([shape("only_for_writing", os.O_WRONLY), shape("also_for_reading", os.O_RDWR), shape("opened_each_time", os.O_RDWR, False)])
