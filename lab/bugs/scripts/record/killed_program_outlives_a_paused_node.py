"""N980: a killed program does not end while its node is paused, if the node had taken its call before the pause.

Each has its own directory, so none waits behind another (H12, N181). With `control` they begin after the pause.
"""
import os
import signal
import sys
import time

from common import judge, say

PROGRAMS, CONTROL = 8, "control" in sys.argv


def case(cluster):
    node, programs, (gate, opener) = cluster.processes[1], [], os.pipe()
    for number in range(PROGRAMS):
        os.mkdir(folder := f"{cluster.mounts[1]}/{number}")
        os.mknod(f"{folder}/a")
        if not (program := os.fork()):
            try:
                os.read(gate, 1)
                while True:
                    os.rename(f"{folder}/a", f"{folder}/b")
                    os.rename(f"{folder}/b", f"{folder}/a")
            finally:
                os._exit(0)
        programs.append(program)
    steps = [lambda: os.write(opener, bytes(PROGRAMS)), lambda: node.send_signal(signal.SIGSTOP)]
    for step in reversed(steps) if CONTROL else steps:
        step()
        time.sleep(0.5)
    time.sleep(2.5)
    for program in programs:
        os.kill(program, signal.SIGKILL)
    time.sleep(8)
    left = [program for program in programs if not os.waitpid(program, os.WNOHANG)[0]]
    node.send_signal(signal.SIGCONT)
    for program in left:
        os.waitpid(program, 0)
    say(f"{len(left)} of {PROGRAMS} programs were still there 8 s after SIGKILL, and ended once the node went on")
    return bool(left)


judge(case, 3)
