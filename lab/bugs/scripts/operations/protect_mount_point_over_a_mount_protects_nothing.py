"""`larkfs protect-mount-point` is run while larkfs is mounted there, and before a start while a crashed node's mount
is left. If it succeeds, no save may land beneath the mount point later. With `control`, it is run on the bare
directories."""

import sys
import time
from pathlib import Path

from common import judge, not_set_up, run, say


def lay_bare(cluster, index):
    cluster.stop(index)
    while run("umount", "-l", "-c", cluster.mounts[index])[0] == 0:
        pass


def case(cluster):
    live, crashed = 1, 2
    if "control" in sys.argv:
        for it in live, crashed:
            lay_bare(cluster, it)
    else:
        cluster.processes[crashed].kill()
        time.sleep(2)
    answers = {it: run("larkfs", "protect-mount-point", "--mount", cluster.mounts[it]) for it in (live, crashed)}
    say("protect-mount-point gave", answers)
    [cluster.start(it) for it in answers if cluster.processes[it].poll() is not None]
    hidden = []
    for it, (status, _) in answers.items():
        if not cluster.wait(lambda: all(map(cluster.is_mounted, answers)) and cluster.is_ok()):
            return not_set_up()
        cluster.stop(it)
        scene = Path(cluster.mounts[it], f"scene{it}")
        saved = run("dd", "if=/dev/urandom", f"of={scene}", "count=8", "conv=fsync", "status=none", limit=5)
        cluster.start(it)
        if not cluster.wait(lambda: cluster.is_mounted(it)):  # noqa: B023
            return not_set_up()
        say(f"node {it}: a save while it was stopped gave {saved}; after its start the file exists: {scene.exists()}")
        hidden += [it] * (status == 0 and saved[0] == 0 and not scene.exists())
    say(f"BROKEN: saves landed beneath the protected mount points of nodes {hidden}" if hidden else "held")
    return bool(hidden)


def case_and_undo(cluster):
    try:
        return case(cluster)
    finally:
        for it in 1, 2:
            lay_bare(cluster, it)
            run("larkfs", "protect-mount-point", "--undo", "--mount", cluster.mounts[it])


judge(case_and_undo, 5, "--capacity", "128MiB")
