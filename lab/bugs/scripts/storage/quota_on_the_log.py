"""A node whose log meets a disk quota must wait for room, as it does on a full disk."""

import os
import subprocess

from mounts import judge


def case(cluster):
    node, trace = cluster.processes[2], cluster.home / "trace"
    logs = [f"-P{cluster.disk(2)}/data/raft.log.{it}" for it in (0, 1)]
    trace.touch()
    words = ["strace", "-f", f"-p{node.pid}", "-etrace=pwritev", "-einject=pwritev:error=EDQUOT", *logs, "-o", trace]
    tracer = subprocess.Popen(words, stderr=subprocess.DEVNULL)
    maker = subprocess.Popen(["sh", "-c", f"while mkdir {cluster.mounts[0]}/$((n += 1)); do sleep 0.1; done"])

    def refusals():
        return trace.read_text().count("INJECTED")

    # It first gives up its ballast, a piece at each refusal.
    ballast = cluster.disk(2) / "data/ballast"
    assert cluster.wait(lambda: refusals() and not ballast.stat().st_blocks), "the ballast has not been given up"
    enough = refusals() + 3
    assert cluster.wait(lambda: refusals() > enough or node.poll() is not None), "strace has refused too few writes"
    tracer.terminate(), tracer.wait(), maker.kill(), maker.wait()
    os.mkdir(f"{cluster.mounts[0]}/later")
    print("the node's status:", node.poll())
    return node.poll() is not None


judge(case, 3, "--capacity", "64MiB")
