"""A node must not keep its data where an ordinary user can read or replace it.

The user owns the data directory; or it is sticky, and he owns the files in it; or an ACL lets him write it. Needs root.
Exits 1 if root's node serves from it.
"""
import os, shutil, struct, sys, tempfile
from common import Cluster, not_set_up, say

USER = 60002
# What `setfacl -m u:60002:rwx` makes of mode 700.
ACL = struct.pack("<I" + "HHI" * 5, 2, 1, 7, 0, 2, 7, USER, 4, 0, 0, 16, 7, 0, 32, 0, 0)


def serves(cluster):
    cluster.start(0, is_first=True)
    cluster.wait(lambda: cluster.is_mounted(0) or cluster.processes[0].poll() is not None, 30)
    return (cluster.is_mounted(0), cluster.stop(0))[0]


home, served = tempfile.mkdtemp(), []
try:
    with Cluster("larkfs", f"{home}/c", 1, "--capacity", "256MiB") as cluster:
        data = cluster.disk(0) / "data"
        if not serves(cluster):
            sys.exit(not_set_up())
        files = [it for it in data.iterdir() if it.is_file()]
        os.chown(data, USER, USER)
        served += ["his directory"] * serves(cluster)
        os.chown(data, 0, 0), os.chmod(data, 0o1777)
        for file in files:
            os.chown(file, USER, USER)
        served += ["his files"] * serves(cluster)
        for file in files:
            os.chown(file, 0, 0)
        os.chmod(data, 0o700), os.setxattr(data, "system.posix_acl_access", ACL)
        served += ["a directory that an ACL opens to him"] * serves(cluster)
        os.removexattr(data, "system.posix_acl_access")
        if not serves(cluster) and not served:
            sys.exit(not_set_up())
finally:
    shutil.rmtree(home, ignore_errors=True)
say(f"the node has served from: {served}")
sys.exit(1 if served else 0)
