"""A user of the last release's default mount makes a real `.snapshot`, and then all machines are upgraded. The
changelog's step must find it and bring the history back, and no user may make another."""

from pathlib import Path

from common import run
from history_tools import say, shell, take
from mounts import judge, open_to_users, upgrade


def case(cluster):
    open_to_users(cluster)
    mount = cluster.mounts[0]
    shell("mkdir -m777 s t; echo true > s/scene", mount), take(mount, "monday")
    shell("mkdir -p s/.snapshot/monday; echo forged > s/.snapshot/monday/scene", mount, 2002)
    for index in range(cluster.count):
        upgrade(cluster, index)
    say("the search gives", listed := run("find", mount, "-name", ".snapshot", "-prune"))
    shell("mv s/.snapshot s/snapshot.old", mount)
    shell("mkdir s/m; mv -T s/m s/.snapshot || true; mkdir s/.snapshot || true", mount, 2002)
    say("the snapshot has", found := Path(cluster.mounts[1], "s/.snapshot/monday/scene").read_text().strip())
    return listed != (0, f"{mount}/s/.snapshot") or found != "true"


judge(case, "ddd")
