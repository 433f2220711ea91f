"""A program holds a write lease (F_SETLEASE) on a file that it has read through O_RDWR, and idles. An unrelated program
is killed with a request in the queue. The first must live, and go on reading. `control` kills nobody."""
import os
import signal
import time

from common import say
from kernel_cases import PAGE, in_child, save
from mounts import IS_CONTROL, Program, judge


def case(cluster):
    mount, node, holder = cluster.mounts[0], cluster.processes[0].pid, Program()
    save(path := f"{mount}/scene", b"o" * PAGE)
    time.sleep(0.5)
    holder(f"fd = os.open({path!r}, os.O_RDWR); os.pread(fd, 1, 0)")
    assert holder("fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_WRLCK)") == 0, "no lease"
    # This only makes sure that the request is still in the queue.
    os.kill(node, signal.SIGSTOP), os.waitpid(node, os.WUNTRACED)
    other = in_child(lambda: os.statvfs(mount))
    time.sleep(0.05)
    IS_CONTROL or (os.kill(other, signal.SIGKILL), os.waitpid(other, 0))
    os.kill(node, signal.SIGCONT), os.statvfs(mount), time.sleep(1)
    if (status := holder.process.poll()) is not None:
        say("the holder has ended with", status)
        return True
    return holder("os.pread(fd, 1, 0)") != b"o"


judge(case, 3)
