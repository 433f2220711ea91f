"""A node crashes, and a job that had an unsaved write is killed before the next one starts. Another job has a lock.

Exits 1 if the holder's write or unlock fails, although it has lost nothing. `control` lets the first job live.
"""

from common import say
from mounts import IS_CONTROL, Program, judge


def case(cluster):
    top, node, holder, stranger = cluster.mounts[0], cluster.processes[0], Program(), Program()
    holder(f"fd = os.open('{top}/locked', os.O_CREAT | os.O_WRONLY); fcntl.flock(fd, fcntl.LOCK_EX)")
    assert holder("os.write(fd, b'a'), os.fsync(fd)") == (1, None), "the holder could not write"
    stranger(f"os.write(os.open('{top}/other', os.O_CREAT | os.O_WRONLY), b'x'), os.kill({node.pid}, 9)")
    node.wait()
    if not IS_CONTROL:
        stranger.process.kill(), stranger.process.wait()
    cluster.start(0)
    assert cluster.wait(lambda: cluster.is_mounted(0)), "the node did not come back"
    answers = holder("os.write(fd, b'b'), os.fsync(fd)"), holder("fcntl.flock(fd, fcntl.LOCK_UN)")
    say("the holder's write and its unlock gave", answers)
    return answers != ((1, None), None)


judge(case, 3)
