"""N964: a program is refused a lock with `EIO`, because another on its machine has lost that lock.

Neither has written or mapped the file. The holder has only read it, which `control` leaves out.
"""

import signal
from pathlib import Path

from common import say
from mounts import IS_CONTROL, Program, judge

LOCK = "fcntl.lockf(file, fcntl.LOCK_EX)"


def case(cluster):
    here, there = (Path(it, "counter") for it in cluster.mounts[1:3])
    there.write_bytes(bytes(8192))
    waiter, holder, rival = Program(), Program(), Program()
    for program, path in (waiter, here), (holder, here), (rival, there):
        program(f"file = os.open('{path}', os.O_RDWR)")
    assert holder(LOCK) is None, "the holder has not got the lock"
    IS_CONTROL or holder("os.pread(file, 8, 0)")
    cluster.processes[1].send_signal(signal.SIGSTOP)
    waiter.begin(LOCK)
    taken = rival(f"{LOCK}; os.pwrite(file, b'counted', 0); fcntl.lockf(file, fcntl.LOCK_UN)")
    cluster.processes[1].send_signal(signal.SIGCONT)
    assert taken is None, f"the rival's turn gave {taken}"
    say("the waiter's lock gives", answer := waiter.end())
    return answer is not None


judge(case, 4)
