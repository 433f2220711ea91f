"""A node with a sound but slow link is stopped cleanly, just after a program has written a large file and while it has it open. Needs root.

    stop_behind_a_slow_link.py MBIT MIB write|mapping

promises.md: "A clean stop saves all that its node has buffered, if the cluster is in reach and has room."
Exits 1 if bytes that `write` had accepted are missing afterwards, 0 if not, 2 if the case could not be set up.
"""
import sys, tempfile
from common import *

RATE, MIB, HOW = sys.argv[1], int(sys.argv[2]), sys.argv[3]
PROGRAM = """
import mmap, os, sys, time
mount, mib, how = sys.argv[1], int(sys.argv[2]), sys.argv[3]
file = os.open(f"{mount}/render", os.O_RDWR | os.O_CREAT)
if how == "mapping":
    os.ftruncate(file, mib << 20)
    mapping = mmap.mmap(file, 0)
for _ in range(mib):
    mapping.write(b"x" * (1 << 20)) if how == "mapping" else os.write(file, b"x" * (1 << 20))
print(flush=True)
time.sleep(1000)
"""

for command in ["ip netns add far", "ip link add near type veth peer name far netns far", "ip link set near up",
                *(f"ip address add 10.9.0.{host}/24 dev near" for host in (1, 2, 3)), "ip -n far address add 10.9.0.4/24 dev far",
                "ip -n far link set far up", "ip -n far link set lo up", f"tc -n far qdisc add dev far root tbf rate {RATE}mbit burst 128k latency 20ms"]:
    assert run(*command.split())[0] == 0, command

with tempfile.TemporaryDirectory() as top, Cluster("larkfs", f"{top}/c", 4, "--capacity", "512MiB") as cluster:
    Path(top, "far").write_text('#!/bin/sh\nexec nsenter --net=/run/netns/far larkfs "$@"\n')
    os.chmod(f"{top}/far", 0o755)
    cluster.net = "10.9.0"
    for index in range(4):
        cluster.binary = f"{top}/far" if index == 3 else "larkfs"
        cluster.start(index, is_first=index == 0)
        cluster.wait(lambda: cluster.is_mounted(index))
    cluster.binary = "larkfs"
    if not cluster.wait(cluster.is_ok):
        sys.exit(not_set_up())
    # A child does the writing, since this process starts programs, and each of those would close and so save the files.
    program = subprocess.Popen([sys.executable, "-c", PROGRAM, cluster.mounts[3], str(MIB), HOW], stdout=subprocess.PIPE)
    program.stdout.readline()
    say("written; status:", brief(cluster.status(3)))
    say("the node exits with", cluster.stop(3), (cluster.home / "3.log").read_text().splitlines()[-3:])
    time.sleep(3)
    saved = sum(path.read_bytes().count(b"x") for path in Path(cluster.mounts[0]).iterdir())
    say(f"{MIB} MiB written, {saved >> 20} saved")
    program.kill()
sys.exit(int(saved < MIB << 20))
