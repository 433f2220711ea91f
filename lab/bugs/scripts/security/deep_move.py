"""One user's moves in a deep tree of his own must not stall other users' moves on other machines.

An ordinary user makes a chain of 4,000 directories, and keeps moving a directory to and fro at its bottom. Another user, on another
machine, moves an unrelated directory from one parent to another. Needs root. Exits 1 if such a move takes over 5 s.
"""
import os, shutil, signal, sys, tempfile, time
from chains import make_chain
from common import Cluster, not_set_up, run, say

VICTIM, HOG, DEPTH, LIMIT, WATCHED = 60001, 60002, 4000, 5, 60


def become(uid):
    os.setgroups([]), os.setgid(uid), os.setuid(uid)


def hog(mount, ready):
    os.setpgid(0, 0), become(HOG)
    os.mkdir(f"{mount}/hog")
    make_chain(f"{mount}/hog", DEPTH)
    bottom = os.open(f"{mount}/hog", os.O_RDONLY)
    for _ in range(DEPTH):
        bottom, above = os.open("d", os.O_RDONLY, dir_fd=bottom), bottom
        os.close(above)
    os.mkdir("left", dir_fd=bottom), os.mkdir("right", dir_fd=bottom), os.mkdir("left/x", dir_fd=bottom)
    began = time.time()
    os.rename("left/x", "right/x", src_dir_fd=bottom, dst_dir_fd=bottom)
    say(f"one move at depth {DEPTH} takes {time.time() - began:.1f} s")
    os.write(ready, b".")
    while True:
        os.rename("right/x", "left/x", src_dir_fd=bottom, dst_dir_fd=bottom)
        os.rename("left/x", "right/x", src_dir_fd=bottom, dst_dir_fd=bottom)


def move(mount, turn, limit):
    began, (old, new) = time.time(), [f"{mount}/victim/{it}/shot" for it in ("ab", "ba")[turn % 2]]
    status, _ = run("mv", "-T", old, new, limit=limit, user=VICTIM)
    return time.time() - began, status


home = tempfile.mkdtemp()
os.chmod(home, 0o755)
try:
    with Cluster("larkfs", f"{home}/c", 5, "--capacity", "1GiB") as cluster:
        try:
            cluster.up()
        except AssertionError:
            sys.exit(not_set_up())
        a, b = cluster.mounts[:2]
        run("mkdir", "-p", f"{a}/victim/a/shot", f"{a}/victim/b", user=VICTIM)
        say(f"the victim's move, alone: {max(move(a, turn, 30)[0] for turn in range(2)):.2f} s")
        wait, ready = os.pipe()
        if not (child := os.fork()):
            try:
                hog(b, ready)
            finally:
                os._exit(0)
        os.close(ready)
        if not os.read(wait, 1):
            sys.exit(not_set_up())
        slowest, end, turn = 0, time.time() + WATCHED, 0
        while time.time() < end:
            time.sleep(0.3)
            took, status = move(a, turn, WATCHED)
            say(f"the victim's move: {took:.1f} s{'' if status == 0 else ', and still waiting'}")
            slowest, turn = max(slowest, took), turn + 1
        say("status:", cluster.status()["health"])
        os.killpg(child, signal.SIGKILL)
finally:
    shutil.rmtree(home, ignore_errors=True)
say(f"the victim's slowest move took {slowest:.1f} s")
sys.exit(1 if slowest > LIMIT else 0)
