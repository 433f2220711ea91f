"""Keeping a program from its core between its answer and its return. It needs real-time priority."""

import os
import signal
import time
from pathlib import Path

CORES = sorted(os.sched_getaffinity(0))
# The last core may take the disk's interrupts.
TAKEN = CORES[len(CORES) // 2 - 1]


def run_at(priority):
    os.sched_setaffinity(0, [TAKEN])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))


def is_real_time(process: int) -> bool:
    """By its policy, or by a priority that it has inherited, which only `/proc` shows."""
    return int(Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[15]) < 0


def start(action):
    if not (pid := os.fork()):
        try:
            action()
        finally:
            os._exit(0)
    return pid


def starved(node, call, seconds):
    """Makes a `call` that asks `node` once. Returns a function that waits for its result, or its error, as text."""
    (answers, answer), (asked, ask), (hogging, hog) = os.pipe(), os.pipe(), os.pipe()

    # It is real-time too, so the share of the core that Linux keeps for other programs is not its own.
    def make_call():
        os.read(asked, 1), run_at(1)
        try:
            os.write(answer, str(call()).encode())
        except OSError as error:
            os.write(answer, str(error).encode())

    def take_core():
        os.read(asked, 1), run_at(2), os.write(hog, b"x")
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            pass

    def result():
        os.waitpid(caller, 0), os.waitpid(rival, 0)
        return os.read(answers, 1000).decode()

    os.sched_setaffinity(0, set(CORES) - {TAKEN} or CORES)
    caller = start(make_call)
    node.send_signal(signal.SIGSTOP)
    time.sleep(0.01), os.write(ask, b"x")
    while "request_wait" not in Path(f"/proc/{caller}/wchan").read_text():
        time.sleep(0.01)
    rival = start(take_core)
    os.write(ask, b"x"), os.read(hogging, 1)
    node.send_signal(signal.SIGCONT)
    time.sleep(0.1)
    return result
