"""Sleeping processes of one user must not freeze their node.

An ordinary user makes a chain of 8,000 directories, and leaves a sleeping process in each of the lowest 6,000. The script then
asks the node for its metrics without pause, which takes the same lock as probes and leases do. Needs root.
Exits 1 if the node is ever held for over a second, or if any node loses its lease. Exits 2 if one was lost as the cluster formed.
"""
import os, shutil, signal, subprocess, sys, tempfile, time
from chains import make_chain
from common import Cluster, not_set_up, say

USER, DEPTH, SLEEPERS, WATCHED = 60002, 8000, 6000, 70


def lines_about_leases(cluster):
    return [line for log in cluster.home.glob("*.log") for line in log.read_text().splitlines() if "lease" in line]


def dig(mount, ready):
    os.setpgid(0, 0), os.setgroups([]), os.setgid(USER), os.setuid(USER)
    make_chain(mount, DEPTH)
    say("the chain is made")
    os.chdir(mount)
    for level in range(DEPTH):
        os.chdir("d")
        if level >= DEPTH - SLEEPERS:
            os.posix_spawn("/bin/sleep", ["sleep", "170"], {})
    os.write(ready, b".")
    time.sleep(170)


home = tempfile.mkdtemp()
os.chmod(home, 0o755)
try:
    with Cluster("larkfs", f"{home}/c", 5, "--capacity", "256MiB") as cluster:
        try:
            cluster.up()
        except AssertionError:
            sys.exit(not_set_up())
        # A host that starves a cluster as it forms costs it leases, which is B7. The user has done nothing yet.
        if lapses := lines_about_leases(cluster):
            print(*lapses, sep="\n")
            sys.exit(2)
        wait, ready = os.pipe()
        if not (child := os.fork()):
            try:
                dig(cluster.mounts[1], ready)
            finally:
                os._exit(0)
        os.close(ready)
        try:
            if not os.read(wait, 1):
                sys.exit(not_set_up())
            longest, end = 0, time.time() + WATCHED
            while time.time() < end:
                began = time.time()
                cluster.meters(1)
                if (took := time.time() - began) > 0.2:
                    say(f"the node was held for {took:.2f} s")
                longest = max(longest, took)
                time.sleep(0.02)
        finally:
            os.killpg(child, signal.SIGKILL)
        lapses = lines_about_leases(cluster)
        print(*lapses, sep="\n")
finally:
    shutil.rmtree(home, ignore_errors=True)
say(f"the node was held for at most {longest:.2f} s, and the logs have {len(lapses)} lines about leases")
sys.exit(1 if longest > 1 or lapses else 0)
