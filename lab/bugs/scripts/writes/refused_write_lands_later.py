"""Calls fail with ENOSPC on a full cluster, and room is then made. Have the failed calls left the files alone?"""
import contextlib, ctypes, errno, mmap, os, shutil, signal, sys, tempfile, time, traceback
from common import Cluster, say

PUNCH_HOLE, RECORD = 3, b"r" * 500000
libc = ctypes.CDLL(None, use_errno=True)


def fill(mount):
    """Until three tries in a row, some seconds apart, have found no room for 400 KB."""
    size, misses = 4 << 20, 0
    while misses < 3:
        try:
            with open(f"{mount}/filler{time.time_ns()}", "wb") as file:
                file.write(os.urandom(size))
            misses = 0
        except OSError:
            size, misses = 400000, misses + 1
            time.sleep(2)


def case(cluster):
    a, b, c = cluster.mounts[:3]
    log = os.open(f"{a}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
    image = os.open(f"{a}/image", os.O_RDWR | os.O_CREAT)
    os.write(image, b"saved" * 1000)
    os.fsync(image)
    os.ftruncate(image, len(RECORD) + 5000)
    fill(b)
    fill(a)
    # The punch must meet bytes that cannot be saved. A full cluster refuses a write, but it has to take stores to a mapping.
    pages = mmap.mmap(image, 0)
    pages[5000:] = RECORD
    with contextlib.suppress(OSError):
        pages.flush()
    refusals = 0
    while True:
        try:
            assert os.write(log, RECORD) == len(RECORD)
            break
        except OSError as error:
            assert error.errno == errno.ENOSPC
            if (refusals := refusals + 1) == 1:
                is_punched = libc.fallocate(image, PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(5000)) == 0
                punch = "ok" if is_punched else errno.errorcode[ctypes.get_errno()]
                for name in os.listdir(b):
                    if name.startswith("filler"):
                        os.unlink(f"{b}/{name}")
            time.sleep(0.5)
    assert refusals > 0
    time.sleep(3)
    records, start = len(open(f"{c}/log", "rb").read()) / len(RECORD), open(f"{c}/image", "rb").read(5)
    say(f"an O_DSYNC append gave ENOSPC {refusals} times and then succeeded once: the log has {records:g} records")
    say(f"punching a hole gave {punch}: the file now starts with {start}")
    return records != 1 or not is_punched and start != b"saved"


def main():
    """The case runs in a child, so that the cluster is taken down whatever becomes of it."""
    home = tempfile.mkdtemp()
    try:
        with Cluster(shutil.which("larkfs"), f"{home}/cluster", 5, "--capacity", "128MiB") as cluster:
            cluster.up()
            if (child := os.fork()) == 0:
                try:
                    os.setpgid(0, 0)
                    os._exit(int(case(cluster)))
                except BaseException:
                    traceback.print_exc()
                    os._exit(2)
            ended = cluster.wait(lambda: os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT), 150)
            os.killpg(child, signal.SIGKILL)
            return ended.si_status if ended and ended.si_code == os.CLD_EXITED else 2
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        shutil.rmtree(home, ignore_errors=True)


sys.exit(main())
