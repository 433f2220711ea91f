"""A node stops, crashes, is unmounted and starts again, while a program lists its mount point. Does it ever
seem empty?"""
import contextlib
import os
import subprocess
import threading
from pathlib import Path

from common import Cluster, judge, run, say


def seems_empty(place: str) -> bool:
    with contextlib.suppress(OSError):
        return "scene" not in os.listdir(place)
    return False


def case(cluster: Cluster) -> bool:
    place, is_over, was_empty = cluster.mounts[2], threading.Event(), threading.Event()
    Path(place, "scene").write_text("saved")

    def watch() -> None:
        while not is_over.is_set():
            if seems_empty(place):
                was_empty.set()

    def start() -> None:
        # Unlike `Cluster.start`, this leaves the mount point as it is.
        old = cluster.processes[2]
        old.wait()
        cluster.processes[2] = subprocess.Popen(old.args, start_new_session=True)
        assert cluster.wait(lambda: run("cat", f"{place}/scene")[0] == 0), "it did not mount again"

    threading.Thread(target=watch, daemon=True).start()
    cluster.stop(2)
    has_saved = run("touch", f"{place}/stray")[0] == 0
    start()
    cluster.processes[2].kill()
    start()
    is_over.set()
    faults = {"it seemed empty": was_empty.is_set(), "it took a save while stopped": has_saved}
    # The node's own, and the cover beneath it.
    faults["mounts pile up"] = Path("/proc/self/mounts").read_text().count(f" {place} ") != 2
    say(faults)
    return any(faults.values())


judge(case, 3, "--capacity", "128MiB")
