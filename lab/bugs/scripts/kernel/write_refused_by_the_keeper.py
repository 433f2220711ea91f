"""A `write` of a whole page gives `ENOTCONN` on a stopped node. Neither a mapping nor the file may get its bytes."""

from common import Cluster, say
from kernel_cases import PAGE, contents, save
from mounts import Program, judge


def case(cluster: Cluster) -> bool:
    here, there = (f"{mount}/table" for mount in cluster.mounts[:2])
    save(there, b"o" * 2 * PAGE)
    writer, storer = Program(), Program()
    storer(f"pages = mmap.mmap(os.open({here!r}, os.O_RDWR), {2 * PAGE})")
    # After this write, Linux asks for nothing before it copies the next.
    writer(f"file = os.open({here!r}, os.O_RDWR); os.pwrite(file, b'a', 0)")
    assert cluster.stop(0) == [0], "the node has not stopped cleanly"
    assert (refusal := writer(f"os.pwrite(file, b'R' * {PAGE}, {PAGE})")) == "ENOTCONN", refusal
    say("a load gives", loaded := storer(f"pages[{PAGE}]"))
    if loaded != "ended with -7":
        storer(f"pages[{PAGE}] = ord('S')")
    cluster.start(0)
    assert cluster.wait(lambda: cluster.is_mounted(0)), "the node has not come back"
    writer("os.fsync(file)")
    return loaded == ord("R") or b"R" in contents(there, PAGE)


judge(case, 4)
