"""Before a truncation, the guard drops the page whose rest the kernel would clear. Here the guard is slow to do that.

Exits 1 if bytes that had been spliced into a pipe are cleared there. The argument says how their sender has opened the file,
and whether it has stored to that page. Such a store must be saved too.
"""
import mmap, threading
from common import *

LONG, SHORT, ROUNDS, SLOW_SECONDS = 4000, 1000, 3, 0.4
ACCESS = {"only_reading": os.O_RDONLY, "also_writing": os.O_RDWR, "storing": os.O_RDWR}[sys.argv[1]]


def signal_guards(node, number):
    for child in children_of(node.pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(child, number)


def one_round(cluster, name):
    here, there, node = Path(cluster.mounts[0], name), Path(cluster.mounts[1], name), cluster.processes[0]
    there.write_bytes(b"a" * LONG)
    file, cutter, (out, pipe) = os.open(here, ACCESS), os.open(here, os.O_WRONLY), os.pipe()
    if stores := sys.argv[1] == "storing":
        pages = mmap.mmap(file, LONG)
        pages[0:1] = b"s"
    count = os.splice(file, pipe, LONG, offset_src=0)
    os.fstat(file)
    signal_guards(node, signal.SIGSTOP)
    resumption = threading.Timer(SLOW_SECONDS, signal_guards, [node, signal.SIGCONT])
    resumption.start()
    os.ftruncate(cutter, SHORT)
    resumption.join()
    os.fsync(file)
    assert there.read_bytes() == (b"s" if stores else b"a") + b"a" * (SHORT - 1)
    return os.read(out, count)


def case(cluster):
    for number in range(ROUNDS):
        spliced = one_round(cluster, f"file-{number}")
        say(f"{spliced.count(0)} of {len(spliced)} bytes are zeroes")
        if 0 in spliced:
            return 1
    return 0


judge(case, 3, "--capacity", "256MiB")
