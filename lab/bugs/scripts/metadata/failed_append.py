"""A write or a fallocate that returns ENOSPC takes effect all the same, once there is room. Needs root.

A program appends numbered records with O_APPEND and O_DSYNC until the cluster is full. A punch of its first record is
refused too. Room is freed, and the program writes the refused record again. Each record must then be there once.
With `cached` the file gets O_APPEND from `fcntl`, and Linux splits each record at the end of its first page.
"""
import ctypes, errno, fcntl, os, shutil, sys, tempfile, time
from pathlib import Path
import common
from common import not_set_up

IS_CACHED = sys.argv[1:] == ["cached"]
RECORD_BYTES, PUNCH_HOLE = (256 << 10) + 4 * IS_CACHED, 3
libc = ctypes.CDLL(None, use_errno=True)


def append(file, number):
    try:
        return os.write(file, number.to_bytes(4) * (RECORD_BYTES // 4)) == RECORD_BYTES
    except OSError as error:
        assert error.errno == errno.ENOSPC
        return False


def try_it(cluster):
    first, second = cluster.mounts[:2]
    Path(second, "old").write_bytes(os.urandom(40 << 20))
    access = os.O_RDWR if IS_CACHED else os.O_WRONLY | os.O_APPEND
    file, count = os.open(f"{first}/log", os.O_CREAT | access | os.O_DSYNC), 0
    fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
    while append(file, count + 1):
        count += 1
    other = os.open(f"{first}/log", os.O_WRONLY)
    is_punched = libc.fallocate(other, PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(RECORD_BYTES)) == 0
    print(f"the write of record {count + 1} gave ENOSPC; punching record 1 gave",
          "success" if is_punched else errno.errorcode[ctypes.get_errno()])
    os.unlink(f"{second}/old")
    time.sleep(10)
    if not cluster.wait(lambda: append(file, count + 1), 60):
        return not_set_up()
    os.close(file), os.close(other)
    data = Path(second, "log").read_bytes()
    found = [int.from_bytes(data[at:at + 4]) for at in range(0, len(data), RECORD_BYTES)]
    print(f"the file's records: {found[:3]} ... {found[-3:]}")
    return int(found != [0 if is_punched else 1, *range(2, count + 2)])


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
