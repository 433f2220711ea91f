"""One user's thousands of working directories must not keep the node from following another user's.

Node 0 is paused while node 1 moves a directory in which a program of node 0 works. Needs root.
Exits 1 if that program's `getcwd` is still old 15 s after the node is back.
"""
from common import *

HOG, SLEEPERS = 60002, 9000


def sleep_in(path):
    return subprocess.Popen(["sleep", "300"], cwd=path, user=HOG)


def main(cluster):
    here, there = cluster.mounts[:2]
    os.makedirs(f"{here}/before/shot")
    for part in range(16):
        os.mkdir(f"{here}/{part}")
    paths = [f"{here}/{number % 16}/{number}" for number in range(SLEEPERS)]
    each(os.mkdir, paths)
    sleepers = each(sleep_in, paths, 4)
    try:
        os.chdir(f"{here}/before/shot")
        cluster.processes[0].send_signal(signal.SIGSTOP)
        time.sleep(4)
        # From a process whose own working directory does not need the paused node.
        subprocess.run(["mv", f"{there}/before", f"{there}/after"], cwd="/", check=True)
        cluster.processes[0].send_signal(signal.SIGCONT)
        has_followed = cluster.wait(lambda: os.getcwd().endswith("/after/shot"), 15)
        say("getcwd gives", os.getcwd().removeprefix(here))
    finally:
        os.chdir("/")
        each(subprocess.Popen.kill, sleepers)
    return not has_followed


judge(main, 5, "--capacity", "256MiB")
