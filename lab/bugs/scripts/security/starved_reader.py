"""A user whose reader of a log gets no core must not stall another machine's append to that log.

    starved_reader.py computing|faulting [in_control_group|guard_is_killed]

The reader has a session or a control group of its own with the least weight, so no ordinary priority that its thread is lent
can help it. It shares one core with busy loops in other sessions. It has mapped the log, and then either only computes,
or asks for the last page again and again. Exits 1 if an append on another machine takes over 8 s.
With `guard_is_killed`, it exits 1 if the reader keeps the priority that the guard had lent it just then.
"""
import atexit, mmap
from common import *

USER, BUSY_LOOPS, ROUNDS, SECONDS_MAX = 60002, 64, 6, 8
CORES = sorted(os.sched_getaffinity(0))


def start(action):
    if not (pid := os.fork()):
        try:
            os.setsid(), os.sched_setaffinity(0, [CORES[len(CORES) // 3]])
            action()
        finally:
            os._exit(1)
    return pid


def compute():
    while True:
        pass


def make_control_group():
    for top, weight, least in ("/sys/fs/cgroup/cpu", "cpu.shares", "2"), ("/sys/fs/cgroup", "cpu.weight", "1"):
        if os.access(f"{top}/cgroup.procs", os.W_OK):
            group = Path(tempfile.mkdtemp(prefix="larkfs-starved-", dir=top))
            atexit.register(group.rmdir)
            if (group / weight).exists():
                (group / weight).write_text(least)
                return group
    sys.exit(not_set_up())


def read(path):
    if GROUP:
        (GROUP / "cgroup.procs").write_text("0")
    elif os.path.exists("/proc/self/autogroup"):
        Path("/proc/self/autogroup").write_text("19")
    os.setgroups([]), os.setgid(USER), os.setuid(USER)
    file = os.open(path, os.O_RDONLY)
    pages = mmap.mmap(file, 1, prot=mmap.PROT_READ)
    pages.madvise(mmap.MADV_RANDOM), pages[0]
    while sys.argv[1] == "faulting":
        pages.madvise(mmap.MADV_DONTNEED), os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED), pages[0]
    compute()


def append(path):
    began = time.monotonic()
    with open(path, "ab") as log:
        log.write(b"x")
    return time.monotonic() - began


def keeps_loan(cluster, reader, appending):
    has_loan = lambda: os.getpriority(os.PRIO_PROCESS, reader) < 0
    while not appending.done() and not has_loan():
        time.sleep(0.005)
    if not appending.done():
        [os.kill(it, signal.SIGKILL) for it in children_of(cluster.processes[1].pid)]
        time.sleep(3)
    return has_loan()


def end(programs):
    say("the reader has kept the loan")
    [(os.kill(pid, signal.SIGKILL), os.waitpid(pid, 0)) for pid in programs]
    return 1


def case(cluster):
    here, there = (Path(mount, "log") for mount in cluster.mounts[:2])
    os.chmod(cluster.home.parent, 0o755), here.write_bytes(b"x"), here.chmod(0o644)
    for _ in range(ROUNDS):
        programs = [start(lambda: read(there))]
        time.sleep(0.3)
        programs += [start(compute) for _ in range(BUSY_LOOPS)]
        time.sleep(0.7)
        with ThreadPoolExecutor() as pool:
            appending = pool.submit(append, here)
            if "guard_is_killed" in sys.argv and keeps_loan(cluster, programs[0], appending):
                return end(programs)
            is_in_time = cluster.wait(appending.done, SECONDS_MAX)
            for pid in programs:
                os.kill(pid, signal.SIGKILL)
        for pid in programs:
            os.waitpid(pid, 0)
        say(f"the append took {appending.result():.1f} s" + ("" if is_in_time else ", and ended only when the user's programs were killed"))
        if not is_in_time:
            return 1
    return 0


GROUP = "in_control_group" in sys.argv and make_control_group()
judge(case, 3, "--capacity", "256MiB")
