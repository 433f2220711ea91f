"""No fault. Each of two nodes keeps moving a directory in which a program of the other works.

Once node 1's rename has returned, getcwd on node 0 must give the new path.
Exits 1 if it gives an old one, 0 if it has not within 30 s, 2 if the case could not be set up.
"""
import itertools, os, subprocess, threading, time
from common import judge, say


def case(c):
    here, there = c.mounts[:2]
    for name in "ours", "theirs":
        for part in "", "/0", "/1", "/0/0":
            os.mkdir(f"{here}/{name}{part}")
    move = lambda root, turn: os.rename(f"{root}/{turn % 2}/{turn}", f"{root}/{(turn + 1) % 2}/{turn + 1}")
    deadline, done, stale = time.time() + 30, threading.Event(), None

    def keep_moving():
        for turn in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            move(f"{here}/ours", turn)

    worker = subprocess.Popen(["sleep", "600"], cwd=f"{there}/ours/0/0")
    os.chdir(f"{here}/theirs/0/0")
    (mover := threading.Thread(target=keep_moving)).start()
    try:
        for turn in itertools.takewhile(lambda _: not stale and time.time() < deadline, itertools.count()):
            move(f"{there}/theirs", turn)
            if not (path := os.getcwd()).endswith(f"/{turn + 1}"):
                stale = f"after move {turn + 1}, getcwd gave {path.removeprefix(here)}"
    finally:
        done.set()
        mover.join()
        worker.kill()
        os.chdir("/")
    say(stale or f"getcwd followed all {turn + 1} moves")
    return stale is not None


judge(case, 5, "--capacity", "128MiB")
