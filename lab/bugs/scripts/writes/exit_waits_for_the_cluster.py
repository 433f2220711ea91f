"""Programs with two threads have written their output, and exit with status 0 while the other machines are paused.

In one, the second thread is idle. In the other, it is inside the `close` of that output.
Exits 1 if either ends before the cluster is back, or if its output is then missing.
"""
import os
import signal
import threading
import time
from pathlib import Path

from common import judge, say
from programs import Program


def case(cluster):
    def start(name, other_thread):
        def write():
            os.write(file := os.open(f"{cluster.mounts[0]}/{name}", os.O_WRONLY | os.O_CREAT), b"frame")
            return file

        def leave(file):
            threading.Thread(target=other_thread, args=[file]).start()
            time.sleep(0.3)
            os._exit(0)

        return Program(write, leave)

    def signal_others(number):
        for node in 1, 2:
            cluster.processes[node].send_signal(number)

    programs = {"idle": start("idle", lambda _: signal.pause()), "closing": start("closing", os.close)}
    signal_others(signal.SIGSTOP)
    time.sleep(0.3)
    for program in programs.values():
        program.go()
    time.sleep(3)
    early = [name for name, it in programs.items() if os.waitid(os.P_PID, it.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)]
    signal_others(signal.SIGCONT)
    outcomes = [(os.waitpid(it.pid, 0)[1], Path(cluster.mounts[1], name).read_bytes()) for name, it in programs.items()]
    say(f"these ended early: {early}; the statuses and outputs are {outcomes}")
    return bool(early) or outcomes != [(0, b"frame")] * 2


judge(case, 3, "--capacity", "256MiB")
