"""Alice works below her private directory, deletes a secret, and only then moves the project to a shared one. Bob,
who never had a way to the secret, restores and reads it. With `control`, she copies the project there instead."""

from common import run, say
from history_tools import *

ALICE, BOB, ARTISTS = 1001, 1002, 2000


def case(cluster):
    here, there = cluster.mounts[:2]
    shell(f"install -d -m2700 -o{ALICE} -g{ARTISTS} alice; install -d -m2775 -g{ARTISTS} shared", here)

    def alice(script):
        return shell(f"umask 002; {script}", here, ALICE, [ARTISTS])

    def bob(*words):
        return run(*words, cwd=there, **as_user(BOB, [ARTISTS]))

    alice("mkdir alice/project; echo SECRET > alice/project/salaries; echo fine > alice/project/scene")
    take(here, "earlier")
    say("at the snapshot's time Bob gets:", refusal := bob("cat", "alice/project/salaries"))
    if refusal[0] == 0:
        give_up("Bob could read it")
    alice(f"rm alice/project/salaries; {'cp -a' if IS_CONTROL else 'mv'} alice/project shared/")
    looks = [bob("cat", "shared/project/.snapshot/earlier/salaries")]
    lark("restore", f"{there}/shared/project", "--from", "earlier", user=BOB, groups=[ARTISTS])
    looks.append(bob("cat", "shared/project/salaries"))
    say("Bob reads:", looks)
    return verdict((0, "SECRET") in looks, "Bob has read a file that he could at no time read", "Bob was refused")


judge_openly(case, 3, "--capacity", "256MiB")
