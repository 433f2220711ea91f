"""A node must refuse a key file that other users can read.

The key has mode 600, but belongs to an ordinary user, as after `scp` and `sudo mv`. Needs root. Exits 1 if root's node serves with it.
"""
import os, shutil, sys, tempfile
from common import Cluster, run, say

home = tempfile.mkdtemp()
os.chmod(home, 0o755)
try:
    with Cluster("larkfs", f"{home}/c", 1, "--capacity", "256MiB") as cluster:
        os.chown(cluster.home / "key", 60002, 60002)
        can_read = run("grep", "-q", "larkfs-key", cluster.home / "key", user=60002)[0] == 0
        cluster.start(0, is_first=True)
        cluster.wait(lambda: cluster.is_mounted(0) or cluster.processes[0].poll() is not None, 30)
        is_serving = cluster.is_mounted(0)
finally:
    shutil.rmtree(home, ignore_errors=True)
say(f"an ordinary user can read the key: {can_read}; the node serves with it: {is_serving}")
sys.exit(2 if not can_read else 1 if is_serving else 0)
