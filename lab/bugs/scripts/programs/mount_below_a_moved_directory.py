"""No fault. A machine has a file system mounted on a directory of larkfs. Another machine moves the directory above that, while a program
on the first keeps looking at the old path.

    [control]    nobody looks

Exits 1 if a mount has gone, 0 if not.
"""
import os, signal, sys, time
from common import judge, not_set_up, run, say

MOVES = 30


def case(cluster):
    (here, there), lost = cluster.mounts[:2], 0
    for number in range(MOVES):
        old, new = f"{here}/old{number}/scratch", f"{here}/new{number}/scratch"
        os.makedirs(old)
        if run("mount", "-t", "tmpfs", "scratch", old)[0] != 0:
            return not_set_up()
        looker = os.fork()
        while not looker:
            signal.pause() if "control" in sys.argv else os.path.exists(old)
        time.sleep(0.02)
        os.rename(f"{there}/old{number}", f"{there}/new{number}")
        os.kill(looker, signal.SIGKILL)
        os.waitpid(looker, 0)
        lost += not os.path.ismount(new)
        run("umount", "-l", "-c", new)
    say(f"{lost} of {MOVES} mounts have gone")
    return lost > 0


judge(case, 3)
