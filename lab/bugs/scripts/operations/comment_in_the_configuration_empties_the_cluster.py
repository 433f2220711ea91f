"""All machines get `data = DIR ; the big disk` in their files, in which `;` also begins a comment line. The nodes must refuse
that, or use DIR. With `curly`, DIR is in typographic quotes. With `control`, the comment begins with `#`."""  # noqa: E501

import os
import subprocess
import sys
from pathlib import Path

from common import brief, judge, not_set_up, say

FORM = (
    "{} # the big disk" if "control" in sys.argv else "\u201c{}\u201d" if "curly" in sys.argv else "{} ; the big disk"
)


def case(cluster):
    Path(cluster.mounts[0], "scene").write_text("saved")
    cluster.stop(0, 1, 2)
    for it in range(3):
        file = cluster.home / f"{it}.conf"
        entry = f"join = {cluster.net}.1:7400" if it else "new = true"
        file.write_text(
            f"; larkfs\ndata = {FORM.format(cluster.disk(it) / 'data')}\nlisten = {cluster.net}.{it + 1}:7400\n{entry}\n"  # noqa: E501
            f"key-file = {cluster.home}/key\nmount = {cluster.mounts[it]}\nname = node-{it}\ncapacity = 64MiB\n",
            "utf-8",
        )
        log = open(cluster.home / f"{it}.log", "a")  # noqa: SIM115
        cluster.processes[it] = subprocess.Popen(
            ["larkfs", "node", "--config", file], stdout=log, stderr=log, cwd=cluster.home, start_new_session=True
        )

    def is_refused():
        return all(it.poll() is not None for it in cluster.processes.values())

    if not cluster.wait(lambda: is_refused() or all(map(cluster.is_mounted, range(3))) and cluster.is_ok(), 25):
        return not_set_up()
    if is_refused():
        return False
    say(brief(cluster.status()), "files:", os.listdir(cluster.mounts[1]), "directories:", os.listdir(cluster.disk(1)))
    return not Path(cluster.mounts[1], "scene").exists()


judge(case, 3, "--capacity", "64MiB")
