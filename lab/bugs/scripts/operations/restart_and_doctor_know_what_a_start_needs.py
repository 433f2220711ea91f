"""A running node could no longer start: its file names another machine's address for `http`, or `fstab` lists a disk
for its data that is not mounted, or its directory is noted as another `machine`'s. With `listen`, it could start, but
at an address that no peer reaches.

Exits 1 unless `doctor` fails in the first three cases, and `restart` leaves the node as it was.
"""

import subprocess
import sys
from pathlib import Path

from common import Cluster
from history_tools import lark, shell
from mounts import judge

OBSTACLE = sys.argv[1]
WORDS = {
    "http": "cannot serve --http",
    "fstab": "is not mounted",
    "machine": "another machine",
    "listen": "may not reach",
}[OBSTACLE]


def case(cluster: Cluster) -> bool:
    data, mount, config = cluster.disk(2) / "data", Path(cluster.mounts[2]), cluster.home / "larkfs.conf"
    options = f"data = {data}\nmount = {mount}\nkey-file = {cluster.home}/key\ncapacity = 256MiB\n"
    config.write_text(f"{options}listen = {cluster.net}.3:7400\njoin = {cluster.net}.1:7400\n")
    cluster.stop(2)
    node = cluster.processes[2] = subprocess.Popen(["larkfs", "node", "--config", config], start_new_session=True)
    assert cluster.wait(lambda: cluster.is_mounted(2) and cluster.is_ok(2))
    changes = {
        "http": f"echo 'http = 192.0.2.7:9274' >> {config}",
        "fstab": f"echo 'disk {data.parent} ext4' > fstab; mount --bind fstab /etc/fstab",
        "listen": f"sed -i 's/^listen.*/listen = [::1]:7400/' {config}",
        "machine": f"printf 'host other\\ndirectory 1 1\\n' > {data}/machine",
    }
    shell(changes[OBSTACLE], cluster.home)
    if OBSTACLE != "listen" and ((doctor := lark("doctor", "--config", config))[0] != 2 or WORDS not in doctor[1]):
        return True
    status, output = lark("restart", "--out-of-turn", mount, limit=30)
    if (status, node.poll()) != (3, None) or WORDS not in output:
        return True
    return (mount / "scene").write_text("saved") == 0


judge(case, 3)
