"""N951: a program keeps moving a file between two directories, each of which two other machines list and `stat`.

It shows if the mover is held up for over half of its time, where a third is promised. With `control` it stays in one.
"""

import os
import time
from pathlib import Path

from common import each, say
from load import Crowd, judge, require, shared_directory
from mounts import IS_CONTROL, attempt

NAMES, SECONDS = 1000, 8


def browse(directory):
    for name in os.listdir(directory):
        attempt(os.lstat, f"{directory}/{name}")


def case(cluster):
    todo, done = shared_directory(cluster, "todo"), shared_directory(cluster, "done")
    each(lambda number: Path(f"{(todo, done)[number % 2][0]}/{number:05}").touch(), range(2 * NAMES))
    managers = {cluster.json_of("where", it[0])["manager"].split()[0] for it in (todo, done)}
    here, *others = (it for it in range(cluster.count) if f"node-{it}" not in managers)
    names = [f"{todo[here]}/job", f"{(todo if IS_CONTROL else done)[here]}/moved"]
    Path(names[0]).touch()
    browsers = Crowd(browse, [it[index] for it in (todo, done) for index in others[:2]])
    times, end = [], time.monotonic() + SECONDS
    while (began := time.monotonic()) < end:
        os.rename(*names), names.reverse()
        times.append(time.monotonic() - began)
    require(browsers.end(5)[0], "no listing has ended")
    share = sum(it for it in times if it > 0.05) / sum(times)
    say(f"{len(times)} moves, the longest {max(times):.2f} s; those over 50 ms took {share:.0%} of the time")
    return share > 0.5


judge(case, 5)
