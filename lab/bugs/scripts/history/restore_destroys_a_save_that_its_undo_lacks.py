"""A file is saved while a tree's restore runs. The restore overwrites it, and says that whatever it has replaced is
in its undo snapshot. No snapshot has that save. With `control`, the save comes before the restore."""

import subprocess
from pathlib import Path

from common import judge, say
from history_tools import *


def case(cluster):
    here, there = cluster.mounts[:2]
    # Only so that no scheduled snapshot falls into these few seconds by chance.
    lark("snapshot", "schedule", "24x1h", here)
    shell("mkdir -p shot/scenes; head -c 150M /dev/urandom > shot/cache; echo old > shot/scenes/scene", here)
    take(here, "earlier")
    shell("echo > shot/cache", here)

    def save_it():
        return shell("echo new work > shot/scenes/scene; sync shot/scenes/scene", there)

    IS_CONTROL and save_it()
    restore = subprocess.Popen(
        [*LINGERING, "larkfs", "restore", f"{here}/shot", "--from", "earlier"], stdout=subprocess.PIPE, text=True
    )
    while not is_copying(f"{here}/shot", "cache", 1) and restore.poll() is None:
        pass
    IS_CONTROL or save_it()
    say("restore:", restore.communicate()[0].strip(), "->", restore.returncode)

    def read():
        return Path(there, "shot/scenes/scene").read_text().strip()

    seen = [read()]
    for it in snapshots(here):
        lark("restore", f"{here}/shot/scenes/scene", "--from", it["name"], quiet=True)
        seen.append(read())
    return verdict(
        "new work" not in seen,
        f"the confirmed save is gone: the file and all snapshots give {seen}",
        "the save could be got back",
    )


judge(case, 3, "--capacity", "1GiB")
