"""A live program's `mkdir` waits for a cluster that is out of reach, and holds its directory's lock. Two others create a file, one there and one elsewhere, and are killed.

Exits 1 if only the one in that directory is still there 10 s later. On a busy host the lease may end before it has come to the lock, and the case is then not set up.
"""
import os, signal, time
from common import judge, say
from kernel_cases import in_child


def case(cluster):
    def others(number):
        [os.kill(cluster.processes[index].pid, number) for index in (1, 2)]

    def has_ended(child):
        return os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None

    def is_behind_a_lock(child):
        """A wait for a request to the node has FUSE in its stack, and one for the directory's lock has not."""
        with open(f"/proc/{child}/stack") as stack:
            return "lookup" in (text := stack.read()) and "fuse" not in text

    def create(folder):
        return in_child(lambda: os.open(f"{folder}/new", os.O_CREAT | os.O_WRONLY))

    busy, quiet = (f"{cluster.mounts[0]}/{name}" for name in ("busy", "quiet"))
    for folder in busy, quiet:
        os.mkdir(folder), os.listdir(folder), os.stat(folder)
    # Both calls must pass their checks of rights while the lease lasts, or they would wait before they came to the lock.
    others(signal.SIGSTOP)
    live = in_child(lambda: os.mkdir(f"{busy}/made"))
    time.sleep(0.2)
    behind, beside = create(busy), create(quiet)
    time.sleep(3)
    is_set_up = is_behind_a_lock(behind) and not has_ended(beside)
    os.kill(behind, signal.SIGKILL), os.kill(beside, signal.SIGKILL)
    cluster.wait(lambda: has_ended(behind) and has_ended(beside), 10)
    ended = has_ended(behind), has_ended(beside)
    others(signal.SIGCONT)
    [os.waitpid(child, 0) for child in (live, behind, beside)]
    say(f"it waited for the lock: {is_set_up}; it ended: {ended[0]}; the other ended: {ended[1]}")
    return not ended[0] if is_set_up and ended[1] else 2


judge(case, 3, "--capacity", "256MiB")
