"""A node's crash drops a draft's writes. Its writer, who has not been told, sets the draft's times and renames it.

Exits 1 if the scene is then neither the old one nor the whole draft.
"""

import signal
from pathlib import Path

from common import judge, say
from mounts import Program

OLD, NEW = b"good" * 5000, b"next" * 5000


def case(cluster):
    here, there = (Path(mount, "scene") for mount in cluster.mounts[1:3])
    here.write_bytes(OLD)
    writer, node = Program(), cluster.processes[1]
    writer(f"import shutil; draft, scene = '{here}.tmp', '{here}'; file = os.open(draft, os.O_WRONLY | os.O_CREAT)")
    writer(f"os.write(file, b'next' * 5000), os.kill({node.pid}, {signal.SIGKILL.value})")
    node.wait(), cluster.start(1)
    if not cluster.wait(lambda: cluster.is_mounted(1)):
        say("the node did not mount again")
        return 2
    for call in ("shutil.copystat(scene, draft)", "os.utime(file, (1, 1))", "os.replace(draft, scene)"):
        say(call, "gave", writer(call))
    say("another machine finds a scene of", len(found := there.read_bytes()), "bytes")
    return found not in (OLD, NEW)


judge(case, 3)
