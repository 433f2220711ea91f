"""Root takes a contractor's rights away, and a snapshot sees that. He then reads the files in an older `.snapshot`.
With `deleted`, root deletes them afterwards. With `restore`, he restores them instead. What he has not lost the right
to must stay within his reach. With `unseen`, no snapshot sees the change. With `young`, none sees the directory
into which the files are moved. With `linked`, one of them already has a second name there.
Those two are a limit, as long as he gets nothing that was written after the move."""

import sys

from common import judge, run
from history_tools import as_user, lark, shell, take, verdict

BOB = 1002
PATHS = ["closed", "moved", "project/scene", "tree/inner/scene", "shut/scene", "open/scene"]


def case(cluster):
    mount = cluster.mounts[0]
    cluster.home.parent.chmod(0o755)
    making = f"mkdir -p project tree/inner shut open; for it in {' '.join(PATHS)}; do echo $it > $it; done"
    shell(f"umask 0; mkdir shared; mkdir -m700 vault; cd shared; {making}", mount)
    if "linked" in sys.argv:
        shell("ln shared/moved vault/link", mount)
    take(mount, "earlier")
    if "young" in sys.argv:
        shell("rmdir vault; mkdir -m700 vault", mount)
    # This puts the names into the kernel's cache.
    run("grep", "-r", "", "shared/.snapshot/earlier", cwd=mount)
    shell("cd shared; chmod 600 closed; chmod 700 shut; mv moved project tree ../vault", mount)
    for number in range(0 if "unseen" in sys.argv else 3):
        take(mount, f"later{number}")
    if "young" in sys.argv or "linked" in sys.argv:
        shell("echo secret | tee -a vault/moved vault/project/scene vault/project/new", mount)
    shell("rm -r shared/* vault" if "deleted" in sys.argv else "rm -r shared/open", mount)
    take(mount, "last")
    if "restore" in sys.argv:
        lark("restore", f"{mount}/shared", "--from", "earlier", user=BOB)
    top = "shared" if "restore" in sys.argv else "shared/.snapshot/earlier"
    seen = [it for it in PATHS if run("cat", f"{top}/{it}", cwd=mount, **as_user(BOB))[0] == 0]
    assert "secret" not in run("grep", "-r", "", top, cwd=mount, **as_user(BOB))[1], "he reads what he never could"
    return verdict(seen != ["open/scene"], f"he reads {seen}", f"he reads {seen}")


judge(case, 3, "--capacity", "256MiB")
