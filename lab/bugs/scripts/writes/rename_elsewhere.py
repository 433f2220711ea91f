#!/usr/bin/env python3
"""A node drops a killed program's writes. Neither another node, nor that one after a restart, may rename the file into place."""
import os, signal, time
from pathlib import Path
from common import judge, run, say


def case(cluster):
    here, there = Path(cluster.mounts[4]), Path(cluster.mounts[0])
    (there / "scene").write_bytes(b"saved")
    done, tell = os.pipe()
    if (child := os.fork()) == 0:
        file = os.open(here / "new", os.O_WRONLY | os.O_CREAT)
        os.write(file, b"first half"), os.fsync(file)
        os.write(file, b"second half"), os.kill(cluster.processes[4].pid, signal.SIGSTOP), os.write(tell, b".")
        time.sleep(600)
    os.read(done, 1)
    os.kill(child, signal.SIGKILL)
    assert cluster.wait(lambda: cluster.status()["nodes_up"] == 4)
    time.sleep(3)
    cluster.processes[4].send_signal(signal.SIGCONT)
    os.waitpid(child, 0)
    assert cluster.wait(lambda: cluster.status()["nodes_up"] == 5)
    time.sleep(2)
    if (there / "new").read_bytes() != b"first half":
        return 2
    cluster.stop(4)
    cluster.start(4)
    assert cluster.wait(lambda: cluster.is_mounted(4))
    refused = [run("mv", mount / "new", mount / "scene")[0] == 1 for mount in (there, here)]
    say(f"refused: {refused}; the scene holds {(scene := (there / 'scene').read_bytes())}")
    # Whoever wants the file as it is can say so.
    is_stuck = scene == b"saved" and (run("touch", there / "new")[0] or run("mv", there / "new", there / "scene")[0])
    return bool(refused != [True, True] or scene != b"saved" or is_stuck)


judge(case, 5, "--capacity", "256MiB")
