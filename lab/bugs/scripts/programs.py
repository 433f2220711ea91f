"""Programs that are prepared before a fault, and look at a file after it."""
from kernel_cases import *

import contextlib, glob, random


class Program:
    """Runs `prepare`, and later `look` with its result, in a process of its own."""

    def __init__(self, prepare, look):
        def run():
            prepared = prepare()
            os.write(report, b"."), os.read(orders, 1)
            os.write(report, repr(look(prepared)).encode())
        (orders, self.order), (self.reports, report) = os.pipe(), os.pipe()
        self.pid = in_child(run)
        os.close(report), os.read(self.reports, 1)

    def go(self):
        os.write(self.order, b".")

    def answer(self, limit=30):
        return os.read(self.reports, 999).decode() if select.select([self.reports], [], [], limit)[0] else None


def guards(cluster):
    return common.children_of(cluster.processes[0].pid)


def state(process, field="State"):
    return open(f"/proc/{process}/status").read().split(f"\n{field}:")[1].split()[0]


@contextlib.contextmanager
def starved(process):
    """Gives a process the least priority there is, on one core that two others keep busy."""
    def spin():
        os.sched_setaffinity(0, core)
        while not is_over[0]:
            pass
    is_over, core = mmap.mmap(-1, 1), [random.choice(list(os.sched_getaffinity(0)))]
    threads = lambda: map(int, os.listdir(f"/proc/{process}/task"))
    if os.getsid(process) == process and os.path.exists(share := f"/proc/{process}/autogroup"):
        with open(share, "w") as file:
            file.write("19")
    for thread in threads():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, core), os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
    [in_child(spin) for _ in range(2)]
    try:
        yield
    finally:
        is_over[0] = 1
        for thread in threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread, os.sched_getaffinity(0)), os.sched_setscheduler(thread, os.SCHED_OTHER, os.sched_param(0))


def by_sendfile(fd):
    out, into = os.pipe()
    return os.read(out, os.sendfile(into, fd, 2000, 3))
