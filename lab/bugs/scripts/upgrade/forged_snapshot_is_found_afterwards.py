"""A user of the last release's default mount makes real entries called `.snapshot`, and then all machines are upgraded.
Each must give way to the history, whether a lookup or a listing meets it first. What it holds must stay within reach,
and no user may make another."""

import os
from pathlib import Path

from history_tools import say, shell, take
from mounts import judge, open_to_users, upgrade


def case(cluster):
    open_to_users(cluster)
    mount, other = cluster.mounts[:2]
    shell("for it in walked listed linked; do mkdir -m777 $it; echo true > $it/scene; done", mount)
    take(mount, "monday")
    forge = "mkdir -p $it/.snapshot/monday; echo forged > $it/.snapshot/monday/scene"
    shell(f"for it in walked listed; do {forge}; done; ln -s ../forged linked/.snapshot", mount, 2002)
    shell("mkdir -p forged/monday; echo forged > forged/monday/scene", mount)
    for index in range(cluster.count):
        upgrade(cluster, index)
    first_listing, is_wrong = sorted(os.listdir(f"{mount}/listed")), False
    for name in "walked", "listed", "linked":
        shell(f"cd {name}; mkdir m; mv -T m .snapshot || rmdir m; mkdir .snapshot || true", mount, 2002)
        found = [Path(other, name, ".snapshot/monday/scene").read_text()]
        found += [it.read_text() for it in Path(other, name).glob(".former-snapshot-*/monday/scene")]
        say(f"the history of {name}, and what was stored under its name, have", found)
        is_wrong |= found != ["true\n", "forged\n"]
    return is_wrong or first_listing != sorted(os.listdir(f"{other}/listed"))


judge(case, "ddd")
