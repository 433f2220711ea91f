"""On a full cluster, writes are dropped and the file's next fsync succeeds. No call fails. Needs root.

This is `program > file && sync file`. The program's writes all succeed, and it ends without closing its output. Either a
write or the fsync must fail, or the file must be whole.
"""
import os, shutil, sys, tempfile, time
from pathlib import Path
import common

MIB = 1 << 20
PROGRAM = f"import os; [os.write(1, bytes([7]) * {MIB}) for _ in range(16)]"


def try_it(cluster):
    frame = [f"{mount}/frame" for mount in cluster.mounts]
    Path(frame[0]).touch()
    common.run("dd", "if=/dev/urandom", f"of={cluster.mounts[2]}/filler", "bs=1M", "oflag=dsync", limit=100)
    time.sleep(3)
    status, output = common.run("sh", "-c", f'{sys.executable} -c "{PROGRAM}" > {frame[0]} && sync {frame[0]}', limit=60)
    size = os.stat(frame[1]).st_size
    print(f"`program > frame && sync frame` ends with status {status} {output[-60:]!r}; the file has {size} of {16 * MIB} bytes")
    return int(status == 0 and size != 16 * MIB)


def main():
    home = tempfile.mkdtemp()
    try:
        with common.Cluster(shutil.which("larkfs"), f"{home}/cluster", 5, "--capacity", "64MiB") as cluster:
            try:
                cluster.up()
            except AssertionError:
                print("the cluster did not start")
                return 2
            return try_it(cluster)
    finally:
        shutil.rmtree(home, ignore_errors=True)


sys.exit(main())
