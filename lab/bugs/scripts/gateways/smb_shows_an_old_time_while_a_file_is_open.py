"""One SMB client has a file open for reading while Linux saves it. Another client's next calls must give the new
modification time. With `control`, the first client has closed the file before. With `listing`, only that is judged.
With `local`, Samba exports a directory of the local disk instead."""

import os
import sys
import tempfile
import time
from pathlib import Path

from common import judge, say
from gateway import READ, Gateway, own


def case(cluster):
    exported, other_mount = cluster.mounts[:2]
    if "local" in sys.argv:
        exported = other_mount = tempfile.mkdtemp()
        os.chmod(exported, 0o755)
    gateway, show = Gateway(cluster, exported), Path(other_mount, "show")
    own(show), own(show / "texture", b"old")
    os.utime(show / "texture", (1e9, 1e9))
    held = gateway.client().open("show/texture", READ)
    if "control" in sys.argv:
        held.close()
    (show / "texture").write_bytes(b"new")
    time.sleep(5)
    saved, other = os.stat(f"{exported}/show/texture").st_mtime, gateway.client()
    seen = [other.look("show/texture")[1], other.list("show")["texture"][1]]
    is_old = any(abs(it.timestamp() - saved) > 1 for it in seen["listing" in sys.argv :])
    say(
        f"the gateway's mount has {time.ctime(saved)}; SMB's open gives {seen[0]}, and its listing {seen[1]}:",
        "OLD" if is_old else "right",
    )
    return is_old


judge(case, 3, "--capacity", "256MiB")
