"""N690: each append to a shared log costs a notice for every machine that has it open.

One of those machines stands still while seven others append. It shows if that one then has a notice to answer for
most of them. It needs two at most, and a roll call counts as one too.
"""

import os
import signal
from pathlib import Path

from common import say
from load import job_of, judge, require, shared_directory

MACHINES, LINE = 9, b"a line\n"


def case(cluster):
    paths = [f"{home}/log" for home in shared_directory(cluster, "logs")]
    Path(paths[0]).touch(), os.chmod(paths[0], 0o666)
    keepers = cluster.replicas_of(paths[0])
    idle = max(set(range(1, MACHINES)) - keepers)
    jobs = {it: job_of(1000, f"log = os.open({paths[it]!r}, os.O_WRONLY | os.O_APPEND)") for it in range(1, MACHINES)}
    appenders, append = [job for index, job in jobs.items() if index != idle], f"os.write(log, {LINE!r}), os.fsync(log)"
    # Its mark keeps the file busy, so the idle machine gets no token that an append would have to recall first.
    require(not isinstance(appenders[0](append), str), "the first append has failed")
    before = cluster.meters(idle).get("client_recalls_total", 0)

    cluster.processes[idle].send_signal(signal.SIGSTOP)
    for job in appenders:
        job.begin(append)
    is_whole = cluster.wait(lambda: os.stat(paths[0]).st_size == len(LINE) * (len(appenders) + 1), 60)
    cluster.processes[idle].send_signal(signal.SIGCONT)
    answers = [job.end(60) for job in appenders]
    notices = cluster.meters(idle).get("client_recalls_total", 0) - before
    say(f"the appends gave {set(map(str, answers))}, and the idle machine has answered {notices:.0f} notices")
    return not is_whole or any(isinstance(it, str) for it in answers) or notices > len(appenders) / 2 + 1


judge(case, MACHINES, "--capacity", "256MiB")
