"""Programs each hold a lock on one byte of a file of their own, and keep locking and unlocking another byte, as
databases do. Their node is killed and started again. Nobody else wants those locks, so no call may fail. The control
only keeps locking."""

import time

from common import say
from mounts import IS_CONTROL, Program, judge

WORK = """
def work(path, stop, unlocks):
    file = os.open(path, os.O_RDWR)
    fcntl.lockf(file, fcntl.LOCK_EX, 1, 1000)
    for _ in range(1_000_000):
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 5)
        fcntl.lockf(file, fcntl.LOCK_UN if unlocks else fcntl.LOCK_EX, 1, 5)
        if os.path.exists(stop):
            return os.pwrite(file, b'x', 0), os.fsync(file)
"""


def case(cluster):
    programs, stop = [Program() for _ in range(8)], cluster.home / "stop"
    for number, program in enumerate(programs):
        open(path := f"{cluster.mounts[1]}/table{number}", "w").close()
        program(WORK), program.begin(f"work('{path}', '{stop}', {not IS_CONTROL})")
    for _ in range(4):
        time.sleep(1)
        cluster.processes[1].kill(), cluster.processes[1].wait(), cluster.start(1)
        assert cluster.wait(lambda: cluster.is_mounted(1))
        time.sleep(2)
    stop.touch()
    say("the programs end with", answers := [it.end() for it in programs])
    return answers != [(1, None)] * len(programs)


judge(case, 3)
