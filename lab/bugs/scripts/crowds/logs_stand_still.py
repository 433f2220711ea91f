"""N690: 96 machines append to the same logs. Eight logs with one manager stand in for more machines.

It shows if an append takes over 25 s. With `control` each program has a log of its own.
"""

import time

from common import say
from load import Crowd, append_line, judge, shared_directory
from mounts import IS_CONTROL

MACHINES, LOGS, SECONDS, PATIENCE = 96, 8, 45, 25


def case(cluster):
    homes = shared_directory(cluster, "logs")
    paths = [f"{home}/{log}.{index * IS_CONTROL}" for index, home in enumerate(homes) for log in range(LOGS)]
    crowd, start = Crowd(append_line, paths), time.monotonic()
    time.sleep(SECONDS)
    calls, waiting = crowd.end(PATIENCE)
    rates = [sum(at <= ended - start < at + 5 for _, ended in calls) for at in range(0, SECONDS, 5)]
    longest = max((ended - began for began, ended in calls), default=0)
    say(f"appends in each 5 s: {rates}; the longest took {longest:.1f} s; {waiting} still wait")
    return waiting > 0 or longest > PATIENCE


judge(case, MACHINES, "--capacity", "256MiB")
