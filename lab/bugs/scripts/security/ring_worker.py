"""A call through io_uring has the groups of the thread that submits it, and not those that its worker thread was made with.

A server acts for a user by `setfsuid`, first with no groups and then with his team's. Needs root.
Exits 1 if his rename into the team's directory is allowed the first time, or refused the second.
"""
import os
from common import judge, say
from ring import Ring, libc

USER, TEAM = 60002, 60010


def case(cluster):
    os.chdir(cluster.mounts[0]), os.mkdir("team"), os.chown("team", 0, TEAM), os.chmod("team", 0o775)
    os.setgroups([]), libc.setfsgid(USER), libc.setfsuid(USER)
    ring, allowed = Ring(), []
    os.mknod("mine")
    for groups in ([], [TEAM]):
        os.setgroups(groups)
        allowed.append(ring.rename("mine", "team/mine"))
    libc.setfsuid(0), os.chdir("/")
    say("allowed without and with the group:", allowed)
    return allowed != [False, True]


judge(case, 3, "--capacity", "256MiB")
