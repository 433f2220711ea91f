"""N694: a browser lists and `stat`s a directory into which three renders publish frames.

With `questions`, it shows if most listings ask the manager more than once for every four names.
With `pauses`, it shows if the browser stops all the renders in a third of its pauses, each shorter than a lease.
The browser's node is a cache, so it has no duties. With `control` it lists a directory that nobody changes.
"""

import os
import random
import sys
import time
from pathlib import Path

from common import each, say
from load import Crowd, judge, pause, require, shared_directory
from mounts import IS_CONTROL

STORES, NAMES, PAUSES, LISTINGS = 3, 200, 9, 13
COUNTS_QUESTIONS = "questions" in sys.argv
published = []


def publish(path):
    Path(f"{path}.tmp").write_bytes(bytes(1 << 16)), os.rename(f"{path}.tmp", path)


def render(directory):
    time.sleep(random.uniform(0, 0.2))
    published.append(f"{directory}/{random.random()}"), publish(published[-1])
    # A removal has to wait for whoever has seen the file, so only a publication may be expected to pass a pause.
    if COUNTS_QUESTIONS and len(published) > 3:
        os.unlink(published.pop(0))


def browse(directory):
    time.sleep(random.uniform(0, 1) * COUNTS_QUESTIONS)
    for entry in os.scandir(directory):
        os.path.exists(entry.path)


def add_cache(cluster):
    cluster.mounts.append(f"{cluster.home}/mnt/{STORES}")
    os.makedirs(cluster.mounts[STORES]), cluster.disk(STORES).mkdir()
    cluster.start(STORES, options=["--role", "cache"])
    require(cluster.wait(lambda: cluster.is_mounted(STORES) and cluster.is_ok(), 20), "the cache has not joined")


def questions_of_listing(cluster, directory):
    before = cluster.meters(STORES).get("client_asks_total", 0)
    browse(directory)
    return int(cluster.meters(STORES).get("client_asks_total", 0) - before)


def asks_too_often(cluster, directory):
    """A browser that lacks a core through several lulls gives them up, so one listing alone says nothing."""
    counts = sorted(questions_of_listing(cluster, directory) for _ in range(LISTINGS))
    say(f"listings of {NAMES} names ask {counts} times")
    return counts[LISTINGS // 2] > NAMES / 4


def stops_renders(cluster, renders):
    ends = []
    for _ in range(PAUSES):
        time.sleep(random.uniform(0.5, 0.8)), pause(cluster, STORES, 0.8), ends.append(time.monotonic())
    frames, _ = renders.end(2)
    stalls = sum(not any(end - 0.55 < done < end - 0.05 for _, done in frames) for end in ends)
    say(f"the browser stopped all the renders in {stalls} of its {PAUSES} pauses")
    return stalls >= PAUSES / 3


def case(cluster):
    add_cache(cluster)
    frames = shared_directory(cluster, "frames")
    listed = shared_directory(cluster, "quiet") if IS_CONTROL else frames
    each(lambda number: publish(f"{listed[number % STORES]}/{number}"), range(NAMES), STORES)
    renders = Crowd(render, frames[:STORES])
    if COUNTS_QUESTIONS:
        require(cluster.wait(lambda: renders.record.read_text().count("\n") >= 10, 30), "the renders have not begun")
        return asks_too_often(cluster, listed[STORES])
    Crowd(browse, listed[STORES:])
    return stops_renders(cluster, renders)


judge(case, STORES)
