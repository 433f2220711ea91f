"""N952: one artist runs `ls -l` in a directory of frames, to which one other machine adds five a second.

It shows if that takes over three times as long as it does once the directory is quiet. With `control` the frames go to
another directory.
"""

import statistics
import sys
import time
from pathlib import Path

from common import each, say
from load import Crowd, judge, must_run, require, shared_directory
from mounts import IS_CONTROL

NAMES = next((int(it) for it in sys.argv[1:] if it.isdigit()), 3000)


def render(directory):
    time.sleep(0.2)
    Path(f"{directory}/new{time.monotonic()}").write_bytes(b"frame")


def time_listings(directory):
    times = []
    for _ in range(7):
        time.sleep(0.5)
        began = time.monotonic()
        must_run("ls", "-l", directory)
        times.append(time.monotonic() - began)
    return statistics.median(times)


def case(cluster):
    frames, other = shared_directory(cluster, "frames"), shared_directory(cluster, "other")
    each(lambda number: Path(f"{frames[0]}/{number:05}").touch(), range(NAMES))
    manager = cluster.json_of("where", frames[0])["manager"].split()[0]
    here, there = [it for it in range(cluster.count) if f"node-{it}" != manager][:2]
    quiet = time_listings(frames[here])
    renders = Crowd(render, [(other if IS_CONTROL else frames)[there]])
    time.sleep(2)
    busy = time_listings(frames[here])
    require(saves := renders.end(5)[0], "no frame was saved")
    longest = max(end - began - 0.2 for began, end in saves)
    say(f"`ls -l` of {NAMES} takes {quiet:.2f} s when quiet, and now {busy:.2f} s; a save up to {longest:.2f} s")
    return busy > 3 * quiet


judge(case, 3)
