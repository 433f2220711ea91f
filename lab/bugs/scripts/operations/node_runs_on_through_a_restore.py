"""One node of five saves, and is paused while the others go back to copies from before that.

With `last_save` it has made one save, just before its pause. With `undone` the others then get their later disks back.
Exits 1 if it does not wait for the operator, or if `accept-loss --keep` does not bring all five back with its saves.
With `control` too, it is off where it would be paused."""

import os
import shutil
import signal
import sys
import time
from pathlib import Path

from common import each, not_set_up, run, say
from fleet import IS_CONTROL, judge

ALL, FOUR = range(5), range(4)
IS_UNDONE = "undone" in sys.argv


def case(cluster):
    def data(index):
        return cluster.disk(index) / "data"

    def has_ended(index):
        return cluster.processes[index].poll() is not None

    def send(number, indexes):
        for index in indexes:
            cluster.processes[index].send_signal(number)

    def kill(indexes):
        for index in (it for it in indexes if not has_ended(it)):
            os.killpg(cluster.processes[index].pid, signal.SIGKILL)
            cluster.processes[index].wait()

    cluster.boot(ALL)
    cluster.ask("snapshot", "schedule", "14x1d")
    Path(cluster.mounts[0], "monday").write_text("monday")
    # The case needs a map that stands still from the copies to the pause, and a busy host can end a lease meanwhile.
    for attempt in range(5):
        time.sleep(8), send(signal.SIGSTOP, ALL), time.sleep(0.05)
        each(lambda it: run("cp", "-a", data(it), cluster.disk(it) / "monday"), FOUR)
        send(signal.SIGCONT, ALL)
        saves = [f"tuesday {attempt} {number}" for number in range(50 if IS_UNDONE else 1)]
        for name in saves:
            Path(cluster.mounts[4], name).write_text("tuesday")
        time.sleep(IS_UNDONE)
        send(signal.SIGSTOP, reversed(ALL))
        if all((data(it) / "map").read_bytes() == (cluster.disk(0) / "monday/map").read_bytes() for it in ALL):
            break
        send(signal.SIGCONT, ALL)
        each(lambda it: shutil.rmtree(cluster.disk(it) / "monday"), FOUR)
    else:
        return not_set_up()
    kill(ALL if IS_CONTROL else FOUR)
    for index in FOUR:
        data(index).rename(cluster.disk(index) / "tuesday")
        run("cp", "-a", cluster.disk(index) / "monday", data(index))
        (data(index) / "origin").unlink()
    each(cluster.start, FOUR)
    if not cluster.wait(lambda: all(map(cluster.is_mounted, FOUR)), 30):
        return not_set_up()
    Path(cluster.mounts[0], "friday").write_text("friday")
    cluster.start(4) if IS_CONTROL else send(signal.SIGCONT, [4])
    say("the fifth waits:", waits := cluster.wait(lambda: "--keep" in run("larkfs", "status", data(4))[1], 30))
    if not waits or has_ended(4):
        return True
    if IS_UNDONE:
        kill(ALL)
        for index in FOUR:
            shutil.rmtree(data(index))
            (cluster.disk(index) / "tuesday").rename(data(index))
        cluster.start(4), time.sleep(1), each(cluster.start, FOUR)
    if not (IS_UNDONE and cluster.wait(lambda: all(map(cluster.is_mounted, ALL)), 5)):
        say(*run("larkfs", "accept-loss", "--yes", "--keep", "node-4", data(4), limit=150))
    if not cluster.wait(lambda: all(map(cluster.is_mounted, ALL)), 30):
        return True
    return any(run("cat", f"{cluster.mounts[0]}/{name}", limit=30) != (0, "tuesday") for name in saves)


judge(case, 5, "--capacity", "128MiB", *(() if IS_UNDONE else ("--lost-after", "5")))
