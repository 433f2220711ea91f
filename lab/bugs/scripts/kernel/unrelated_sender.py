"""A sender that loses its core in the middle of a call must not send the padding of a page as the bytes of a later append.

The senders have been passed their descriptor, so the node does not know them for readers. A real-time program takes their core
while another machine appends. Exits 1 if zeroes are sent within 10 s. That needs a kernel that preempts its own code (`preempt=full`).
"""
import ctypes, mmap, socket, struct
from common import *

CORES = sorted(os.sched_getaffinity(0))
TAKEN = CORES[len(CORES) // 2]
SENDERS, SET_SCHEDULING = 16, {"x86_64": 314}.get(os.uname().machine, 274)
is_over = mmap.mmap(-1, 1)


def start(action):
    if not (pid := os.fork()):
        try:
            os._exit(int(action() or 0))
        finally:
            os._exit(2)
    return pid


def pass_on(path, channel):
    file = os.open(path, os.O_RDONLY)
    os.sendfile(os.memfd_create("copy"), file, 0, 100)
    socket.send_fds(channel, [b"."], [file])


def send(file):
    out, pipe = os.pipe()
    os.sched_setaffinity(0, [TAKEN])
    # Short turns on the core, where the kernel has them, so that each sender soon stands at a random place.
    ctypes.CDLL(None).syscall(SET_SCHEDULING, 0, struct.pack("IIQiIQQQ", 48, 0, 0, os.nice(0), 0, 100_000, 0, 0), 0)
    while not is_over[0]:
        if 0 in os.read(out, os.sendfile(pipe, file, 0, 100)):
            return 1


def take_core():
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1)), os.sched_setaffinity(0, [TAKEN])
    end = time.monotonic() + 0.1
    while time.monotonic() < end and not is_over[0]:
        pass


def case(cluster):
    here, there = (Path(mount, "log") for mount in cluster.mounts[:2])
    end, rounds, (one, other) = time.time() + 10, 0, socket.socketpair()
    while time.time() < end:
        is_over[0], rounds = 0, rounds + 1
        there.write_bytes(b"x")
        os.waitpid(start(lambda: pass_on(here, one)), 0)
        file = socket.recv_fds(other, 1, 1)[1][0]
        programs = [start(lambda: send(file)) for _ in range(SENDERS)]
        time.sleep(0.1)
        programs.append(start(take_core))
        time.sleep(0.005)
        with open(there, "ab") as log:
            log.write(b"x" * 10)
        is_over[0] = 1
        status = max(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in programs)
        os.close(file)
        if status:
            say("zeroes were sent" if status == 1 else "a program failed", f"in round {rounds}")
            return status
    say(f"no zeroes were sent in {rounds} rounds")
    return 0


judge(case, 3, "--capacity", "256MiB")
