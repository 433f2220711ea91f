"""On a paused machine, jobs wait inside Linux behind a live program's call, and are killed there.

Another machine then saves their files. Their own requests are made only once the first is back, and has a new lease.
Exits 1 if any of them lands on that save, or if a live program's call fails.
"""

import os
import resource
import time
from collections.abc import Callable
from itertools import product
from pathlib import Path
from signal import SIG_DFL, SIGCONT, SIGKILL, SIGSTOP, SIGXCPU, signal

from common import Cluster, each, judge, say

Call = Callable[[Path, int], object]
READ = Path("/proc/self/syscall").read_text().split()[0]


def takes_the_file(_: Path, file: int) -> None:
    os.fchmod(file, 0o600)


def takes_the_directory(path: Path, _: int) -> None:
    os.mkdir(f"{path}.beside")


# The live program's call, and the job's.
CALLS: dict[str, tuple[Call, Call]] = {
    "write": (takes_the_file, lambda _, file: os.pwrite(file, b"LATE", 0)),
    "ftruncate": (takes_the_file, lambda _, file: os.ftruncate(file, 2)),
    "fallocate": (takes_the_file, lambda _, file: os.posix_fallocate(file, 0, 99)),
    "unlink": (takes_the_directory, lambda path, _: path.unlink()),
    "rename": (takes_the_directory, lambda path, _: path.with_name("draft").rename(path)),
    "open": (takes_the_directory, lambda path, _: os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)),
}


def start(path: Path, call: Call, go: int) -> int:
    ready, tell = os.pipe()
    if not (program := os.fork()):
        try:
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            signal(SIGXCPU, SIG_DFL)
            file = os.open(path, os.O_WRONLY)
            os.write(tell, b".")
            os.read(go, 1)
            call(path, file)
            os._exit(0)
        finally:
            os._exit(9)
    os.close(tell)
    assert os.read(ready, 1)
    return program


def release(programs: list[int], go: int) -> None:
    """Returns once all are waiting in their calls."""
    os.write(go, b"." * len(programs))
    for program in programs:
        while Path(f"/proc/{program}/syscall").read_text().split()[0] in ("running", READ):
            time.sleep(0.001)


def case(cluster: Cluster) -> bool:
    there, third, here = map(Path, cluster.mounts)
    tries = product(CALLS, (SIGKILL, SIGXCPU), range(3))
    kinds = {f"{call}-{how.name}-{number}/frame": (call, how) for call, how, number in tries}
    for name in kinds:
        (there / name).parent.mkdir()
        (there / name).write_bytes(b"old"), (there / name).with_name("draft").write_bytes(b"LATE")
    node, (first, let_first), (second, let_second) = cluster.processes[2], os.pipe(), os.pipe()
    live = [start(here / name, CALLS[call][0], first) for name, (call, _) in kinds.items()]
    jobs = {start(here / name, CALLS[call][1], second): how for name, (call, how) in kinds.items()}
    # So that the walks need no request.
    each(lambda name: [it.stat() for it in (here / name).parent.iterdir()], kinds)
    node.send_signal(SIGSTOP)
    os.waitpid(node.pid, os.WUNTRACED)
    release(live, let_first)
    release(list(jobs), let_second)
    for job, how in jobs.items():
        os.kill(job, how)
    each(lambda name: (there / name).write_bytes(b"new save"), kinds)
    node.send_signal(SIGCONT)
    assert all(os.WIFSIGNALED(os.waitpid(job, 0)[1]) for job in jobs)
    failed = sum(os.waitpid(program, 0)[1] != 0 for program in live)
    found = {name: (third / name).exists() and (third / name).read_bytes() for name in kinds}
    harmed = {name: it for name, it in found.items() if it != b"new save"}
    say(f"{failed} live calls failed, and {len(harmed)} of {len(kinds)} files were changed: {harmed}")
    return bool(harmed or failed)


judge(case, 3, "--capacity", "256MiB")
