"""A program reads 60 MiB in one call, over a link on which that takes 5 s. Meanwhile three of six nodes are paused twice for 1.5 s. Needs root.

    [PAUSED]    how many nodes are paused. One is the control.

Exits 1 if a read has not ended 20 s after the pauses, 0 if all four have, and 2 if the case could not be set up.
"""
from common import *

NODES, SIZE, PAUSED = 6, 60 << 20, int((sys.argv + [3])[1])
READER, TURNS = NODES - 1, 4


def is_stuck(cluster, name):
    Path(cluster.mounts[0], name).write_bytes(random.randbytes(SIZE))
    reader = subprocess.Popen(["dd", f"if={cluster.mounts[READER]}/{name}", "of=/dev/null", f"bs={SIZE}", "count=1", "status=none"])
    for delay, number in ((2.5, signal.SIGSTOP), (1.5, signal.SIGCONT)) * 2:
        time.sleep(delay)
        for index in range(2, 2 + PAUSED):
            cluster.processes[index].send_signal(number)
    has_ended = cluster.wait(lambda: reader.poll() is not None, 20)
    say("the read has ended" if has_ended else f"the read still waits, and status is {cluster.status(READER)['health']}")
    reader.kill()
    return not has_ended


for command in ["ip netns add far", "ip link add near type veth peer name far netns far", "ip link set near up",
                *(f"ip address add 10.9.0.{host}/24 dev near" for host in range(1, NODES)), f"ip -n far address add 10.9.0.{NODES}/24 dev far",
                "ip -n far link set far up", "ip -n far link set lo up", "tc qdisc add dev near root tbf rate 100mbit burst 128k latency 50ms"]:
    if run(*command.split())[0] != 0:
        sys.exit(2)

with tempfile.TemporaryDirectory() as top, Cluster("larkfs", f"{top}/c", NODES, "--capacity", "256MiB") as cluster:
    Path(top, "far").write_text('#!/bin/sh\nexec nsenter --net=/run/netns/far larkfs "$@"\n')
    os.chmod(f"{top}/far", 0o755)
    cluster.net = "10.9.0"
    for index in range(NODES):
        cluster.binary = f"{top}/far" if index == READER else "larkfs"
        cluster.start(index, is_first=index == 0)
        cluster.wait(lambda: cluster.is_mounted(index))
    cluster.binary = "larkfs"
    try:
        outcome = int(any(is_stuck(cluster, f"scene{turn}") for turn in range(TURNS))) if all(map(cluster.is_mounted, range(NODES))) and cluster.wait(cluster.is_ok) else 2
    except OSError as error:
        say(f"a call has failed: {error}")
        outcome = 2
sys.exit(outcome)
