"""A user who may write a shared directory renames a directory of their own to `.snapshot`, which must be refused. The
control gives it another name."""

import os
from pathlib import Path

from common import run, say
from mounts import IS_CONTROL, as_user, attempt, judge, open_to_users


def case(cluster):
    open_to_users(cluster)
    here, there = (Path(it, "shared") for it in cluster.mounts[:2])
    here.mkdir(), here.chmod(0o777), (here / "scene").write_text("true")
    assert run("larkfs", "snapshot", "take", "monday", cluster.mounts[0])[0] == 0
    before = attempt((there / ".snapshot/monday/scene").read_text)

    def forge():
        (here / "mine/monday").mkdir(parents=True), (here / "mine/monday/scene").write_text("forged")
        os.rename(here / "mine", here / ("other" if IS_CONTROL else ".snapshot"))

    say("the rename gives", as_user(2002, forge))
    after = attempt((there / ".snapshot/monday/scene").read_text)
    say(f"another machine read {before!r} in the snapshot, now reads {after!r}, and lists {os.listdir(there)}")
    return after != before


judge(case, 3)
