"""A save that has failed with ENOSPC takes effect later, over a save that has succeeded since. Needs root.

On a full cluster, a save on node 0 fails, and its program closes the file and ends. A viewer on node 0 has the file open
for reading. Node 1 then saves the file, with success. When room is freed, the failed save must not come back.
"""
import errno, os, shutil, sys, tempfile, time
from pathlib import Path
import common
from common import not_set_up

MIB, SAVED = 1 << 20, b"the scene that was saved\n"


def fill(path):
    with open(path, "wb", buffering=0) as file:
        try:
            while True:
                file.write(os.urandom(MIB))
                os.fsync(file.fileno())
        except OSError as error:
            assert error.errno == errno.ENOSPC


def outcome(action):
    try:
        action()
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def save(path, data):
    """As many formats do, it writes the header last."""
    file = os.open(path, os.O_WRONLY | os.O_TRUNC)
    try:
        os.pwrite(file, data[16:], 16)
        os.pwrite(file, data[:16], 0)
        os.fsync(file)
    finally:
        os.close(file)


def try_it(cluster):
    scene, filler = ([f"{mount}/{name}" for mount in cluster.mounts] for name in ("scene", "filler"))
    Path(scene[0]).write_bytes(b"old")
    outcome(lambda: fill(filler[2]))
    viewer = os.open(scene[0], os.O_RDONLY)
    failed = outcome(lambda: save(scene[0], b"F" * 16 * MIB))
    time.sleep(10)
    saved = outcome(lambda: save(scene[1], SAVED))
    print(f"the save on node 0: {failed}; ten seconds later, the save on node 1: {saved}")
    if (failed, saved) != ("ENOSPC", "ok"):
        return not_set_up()
    print("node 2 reads", Path(scene[2]).read_bytes()[:30])
    os.unlink(filler[2])
    cluster.wait(lambda: Path(scene[2]).read_bytes() != SAVED, 20)
    time.sleep(5)
    os.close(viewer)
    last = Path(scene[2]).read_bytes()
    print(f"after another file is deleted, node 2 reads {len(last)} bytes:", last[:30])
    return int(last != SAVED)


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
