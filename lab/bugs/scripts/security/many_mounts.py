"""A program has 32,768 mounts with long paths in a namespace of its own, and opens a file again while it has an `flock` on it.

The node reads that program's table of mounts, and serves nobody meanwhile. Exits 1 if that work holds up a stranger's `stat`.
"""
from programs import *

CLONE_NEWNS, RECURSIVE_BIND, RECURSIVE_PRIVATE = 0x20000, 0x5000, 0x44000
DOUBLINGS, NAME = 15, b"n" * 200
# A look at a program is meant to take no more than 0.2 s of processor time.
LIMIT_SECONDS = 0.3


def work(cluster):
    ticks = open(f"/proc/{cluster.processes[0].pid}/stat").read().rpartition(")")[2].split()[11:13]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def opened_again(cluster, a, b, c):
    def prepare():
        place = bytes(cluster.home) + (b"/" + NAME) * 10
        assert libc.unshare(CLONE_NEWNS) == 0 and libc.mount(None, b"/", None, RECURSIVE_PRIVATE, None) == 0
        os.makedirs(place)
        assert libc.mount(b"none", place, b"tmpfs", 0, None) == 0
        for number in range(DOUBLINGS):
            os.mkdir(inside := b"%s/%d%s" % (place, number, NAME))
            assert libc.mount(place, inside, None, RECURSIVE_BIND, None) == 0
        fcntl.flock(os.open(a, os.O_RDONLY), fcntl.LOCK_EX)
    save(a, b"o"), save(f"{a}.other", b"o")
    program, longest = Program(prepare, lambda _: os.open(a, os.O_RDONLY)), 0
    before = work(cluster)
    program.go()
    while not select.select([program.reports], [], [], 0)[0]:
        began = time.monotonic()
        os.stat(f"{a}.other")
        longest = max(longest, time.monotonic() - began)
    assert program.answer(), "the program failed"
    worked = work(cluster) - before
    return min(longest, worked) > LIMIT_SECONDS, f"a stranger's stat took {longest:.2f} s, and the node worked for {worked:.2f} s"


main([opened_again])
