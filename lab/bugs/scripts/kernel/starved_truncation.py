"""A program that has truncated a file takes the new size into the kernel itself, and then clears the rest of the last page.

Here it gets no core in between, so that readers still go by the old size. Meanwhile another machine appends.
Exits 1 if the appended bytes are spliced into a pipe, and are cleared there.
"""
from common import *

LONG, SHORT, ROUNDS = 12000, 6000, 4
CORES = sorted(os.sched_getaffinity(0))
# The last core may take the disk's interrupts.
TAKEN = CORES[len(CORES) // 2 - 1]


def start(action):
    if not (pid := os.fork()):
        try:
            action()
        finally:
            os._exit(0)
    return pid


def take_core():
    os.sched_setaffinity(0, [TAKEN]), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(2))
    end = time.monotonic() + 0.7
    while time.monotonic() < end:
        pass


def one_round(cluster, name):
    here, there = Path(cluster.mounts[0], name), Path(cluster.mounts[1], name)
    there.write_bytes(b"a" * LONG)
    file, writer, (out, pipe) = os.open(here, os.O_RDONLY), os.open(there, os.O_WRONLY | os.O_APPEND), os.pipe()
    cutter = os.open(here, os.O_WRONLY)
    # After these calls, a truncation is the first thing for which the node needs the others.
    os.ftruncate(cutter, LONG), os.fstat(cutter), os.listxattr(cutter)
    for node in (1, 2):
        cluster.processes[node].send_signal(signal.SIGSTOP)
    others = [start(lambda: (os.sched_setaffinity(0, [TAKEN]), os.ftruncate(cutter, SHORT)))]
    time.sleep(0.1)
    others.append(start(take_core))
    time.sleep(0.02)
    for node in (1, 2):
        cluster.processes[node].send_signal(signal.SIGCONT)
    time.sleep(0.15)
    others.append(start(lambda: (os.write(writer, b"a" * (LONG - SHORT)), os.fsync(writer))))
    time.sleep(0.15)
    count = os.splice(file, pipe, LONG, offset_src=0)
    for pid in others:
        os.waitpid(pid, 0)
    return os.read(out, count)


def case(cluster):
    if len(CORES) < 2:
        return not_set_up()
    for number in range(ROUNDS):
        spliced = one_round(cluster, f"file-{number}")
        say(f"{spliced.count(0)} of {len(spliced)} bytes are zeroes")
        if 0 in spliced:
            return 1
    return 0


judge(case, 3, "--capacity", "256MiB")
