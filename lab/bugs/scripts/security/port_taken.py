"""An ordinary user must not be able to keep a node from starting.

He listens on the node's port while it is being restarted. Needs root. Exits 1 if the node does not come back.
"""
import os, shutil, signal, socket, sys, tempfile, time
from common import Cluster, not_set_up, say

USER = 60002
home = tempfile.mkdtemp()
try:
    with Cluster("larkfs", f"{home}/c", 1, "--capacity", "256MiB") as cluster:
        cluster.start(0, is_first=True)
        if not cluster.wait(lambda: cluster.is_mounted(0), 30):
            sys.exit(not_set_up())
        cluster.stop(0)
        wait, ready = os.pipe()
        if not (child := os.fork()):
            try:
                os.setgroups([]), os.setgid(USER), os.setuid(USER)
                listener = socket.create_server((f"{cluster.net}.1", 7400))
                os.write(ready, b"."), time.sleep(60)
            finally:
                os._exit(0)
        os.close(ready), os.read(wait, 1)
        cluster.start(0, is_first=True)
        cluster.wait(lambda: cluster.is_mounted(0) or cluster.processes[0].poll() is not None, 30)
        is_back = cluster.is_mounted(0)
        os.kill(child, signal.SIGKILL)
finally:
    shutil.rmtree(home, ignore_errors=True)
say(f"the node is back: {is_back}")
sys.exit(0 if is_back else 1)
