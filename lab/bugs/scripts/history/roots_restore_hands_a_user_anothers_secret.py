"""A restore chooses each name's remedy from a listing, and later applies it to whatever has the name. While root
restores a shared directory, Bob moves Alice's private file onto his own file's name, and root makes it his. With
`control`, he moves it before."""

import subprocess
import time

from common import run, say
from history_tools import *

ALICE, BOB, ARTISTS = 1001, 1002, 2000
# He waits until the restore has begun to copy the large file.
MOVE = """
import os
while os.stat("cache").st_size == 1 and not any(it.startswith(".") for it in os.listdir()):
    pass
os.rename("salaries", "notes")
"""


def case(cluster):
    shared = f"{cluster.mounts[0]}/shared"
    bob = dict(cwd=f"{cluster.mounts[1]}/shared", **as_user(BOB, [ARTISTS]))
    shell(f"install -d -m2775 -g{ARTISTS} shared", cluster.mounts[0])
    shell("head -c 100M /dev/urandom > cache; echo his own > notes", shared, BOB, [ARTISTS])
    take(cluster.mounts[0], "earlier")
    shell("umask 077; echo SECRET > salaries", shared, ALICE, [ARTISTS])
    shell("echo > cache; chmod 640 notes", shared, BOB, [ARTISTS])
    if run("cat", "salaries", **bob)[0] == 0:
        give_up("Bob could read it")
    mover = subprocess.Popen(
        ["mv", "salaries", "notes"] if IS_CONTROL else ["timeout", "60", "python3", "-c", MOVE], **bob
    )
    time.sleep(2)
    say(run(*LINGERING, "larkfs", "restore", shared, "--from", "earlier", limit=120))
    mover.wait()
    say(run("ls", "-ln", **bob)[1])
    seen = run("cat", "notes", **bob)
    return verdict(
        seen == (0, "SECRET"), "Bob now owns Alice's file of mode 0600, and has read it", f"Bob reads {seen}"
    )


judge_openly(case, 3, "--capacity", "1GiB")
