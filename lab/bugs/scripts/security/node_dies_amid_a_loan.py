"""A reader has a log's last page mapped, so each append elsewhere has its node lend it real-time priority for a moment.
That node is killed in such a moment. The killer shares the lender's core and outranks it, so the loan cannot end first.
The reader computes on that core, so the lender cannot even die by itself.

Exits 1 if the reader keeps the priority.
"""

import mmap
import os
import signal
import threading
import time
from pathlib import Path

from common import children_of, judge, say
from starving import is_real_time

CORE = min(os.sched_getaffinity(0))


def follow(path):
    os.sched_setaffinity(0, [CORE])
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 1, prot=mmap.PROT_READ) as page:
        while True:
            page[0]


def append(path):
    while True:
        with open(path, "ab") as log:
            log.write(b"x")
        time.sleep(0.02)


def start(function, path):
    if not (child := os.fork()):
        try:
            function(path)
        finally:
            os._exit(1)
    return child


def case(cluster):
    def has_loan():
        return is_real_time(reader)

    def kill_amid_a_loan():
        os.sched_setaffinity(0, [CORE]), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(10))
        while not has_loan():
            time.sleep(0.00005)
        [os.kill(it, signal.SIGKILL) for it in processes]
        had_loan.append(has_loan())

    there, here = (Path(mount, "log") for mount in cluster.mounts[:2])
    there.write_bytes(b"x")
    node, had_loan = cluster.processes[1].pid, []
    processes = [*children_of(node), node]
    for thread in (it for process in processes[:-1] for it in os.listdir(f"/proc/{process}/task")):
        os.sched_setaffinity(int(thread), [CORE])
    reader, appender = start(follow, here), start(append, there)
    (killer := threading.Thread(target=kill_amid_a_loan)).start(), killer.join()
    has_ended = cluster.wait(lambda: not has_loan(), 10)
    [os.kill(it, signal.SIGKILL) for it in (reader, appender)]
    say(f"the reader had the loan at the kill: {had_loan}; it has ended: {has_ended}")
    return not has_ended


if os.system("chrt --fifo 1 true") == 0:
    judge(case, 3, "--capacity", "256MiB")
