"""A machine dies with half of each frame unsaved. Another moves them, and copies when that fails. Exits 1 if a
part gets the new name. With `control` the frames are saved first. With `roundabout` the copies go by another name."""

import contextlib
import os
import shutil
import signal
import sys
from pathlib import Path

from common import run, say
from studio import judge

WHOLE = b"first half, second half"


def by_bytes(a, b):
    try:
        os.rename(a, b)
    except OSError:
        Path(b).write_bytes(Path(a).read_bytes())
        os.unlink(a)


def by_temporary(a, b):
    try:
        os.rename(a, b)
    except OSError:
        shutil.copy(a, b + ".tmp")
        os.rename(b + ".tmp", b)
        os.unlink(a)


def onto_link(a, b):
    Path(b + ".v1").write_bytes(b"yesterday")
    os.symlink(b + ".v1", b)
    shutil.move(a, b)


WAYS = {
    "shutil": shutil.move,
    "shutil_onto_link": onto_link,
    "by_bytes": by_bytes,
    "by_temporary": by_temporary,
    "mv_or_cp": lambda a, b: run("sh", "-c", f"mv {a} {b} || (cp {a} {b} && rm {a})"),
    "perl": lambda a, b: run("perl", "-MFile::Copy", "-e", "move(@ARGV[0,1])", a, b),
}
WAYS = {name: way for name, way in WAYS.items() if (way in (onto_link, by_temporary)) == ("roundabout" in sys.argv)}


def case(cluster):
    there, bad = cluster.mounts[0], False
    drafts = [os.open(f"{cluster.mounts[4]}/{name}", os.O_WRONLY | os.O_CREAT) for name in WAYS]
    for it in drafts:
        os.write(it, WHOLE[:10]), os.fsync(it)
    for it in drafts:
        os.write(it, WHOLE[10:]), "control" in sys.argv and os.close(it)
    os.killpg(cluster.processes[4].pid, signal.SIGKILL)
    for name, way in WAYS.items():
        with contextlib.suppress(OSError):
            way(f"{there}/{name}", f"{there}/{name}.done")
        found = {it.name: it.read_bytes() for it in Path(there).iterdir() if it.name.split(".")[0] == name}
        say(found)
        bad |= found.get(f"{name}.done") == WHOLE[:10]
    return bad


judge(case, 5, "--capacity", "256MiB")
