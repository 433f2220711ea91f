"""A write through AIO fails with ENOSPC on a full cluster. Is what another node had saved in that file still there?"""
import ctypes, errno, mmap, os, shutil, signal, struct, sys, tempfile, threading, time, traceback
from common import Cluster, say

libc = ctypes.CDLL(None, use_errno=True)
SETUP, GET_EVENTS, SUBMIT = {"x86_64": (206, 208, 209), "aarch64": (0, 4, 2)}[os.uname().machine]


def write_async(descriptor, data, offset):
    """Returns the count, or minus the errno."""
    context, buffer = ctypes.c_ulong(), mmap.mmap(-1, len(data))
    buffer.write(data)
    assert libc.syscall(SETUP, 1, ctypes.byref(context)) == 0
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    block = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 1, 0, descriptor, address, len(data), offset, 0, 0, 0))
    assert libc.syscall(SUBMIT, context, ctypes.c_long(1), ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) == 1
    event = ctypes.create_string_buffer(32)
    assert libc.syscall(GET_EVENTS, context, ctypes.c_long(1), ctypes.c_long(1), event, None) == 1
    return struct.unpack("QQqq", event.raw)[2]


def case(cluster):
    a, b, c = cluster.mounts[:3]
    log = os.open(f"{a}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
    assert write_async(log, b"a" * 4096, 0) == 4096
    os.fsync(log)
    with open(f"{b}/log", "ab") as other:
        other.write(b"b" * (4 << 20))
        other.flush()
        os.fsync(other.fileno())
    saved = open(f"{c}/log", "rb").read()
    say(f"node 1 has appended 4 MiB, and its fsync has returned: node 2 reads {len(saved)} bytes")

    is_full, filler = threading.Event(), os.open(f"{a}/filler", os.O_WRONLY | os.O_CREAT)

    def fill():
        while True:
            try:
                os.write(filler, os.urandom(1 << 20))
            except OSError:
                is_full.set()
                time.sleep(0.05)

    threading.Thread(target=fill, daemon=True).start()
    assert is_full.wait(100)
    time.sleep(0.5)
    result = write_async(log, b"a" * 4096, 0)
    say(f"the cluster is full; an append on node 0 gives {errno.errorcode.get(-result, result)}")
    assert result == -errno.ENOSPC
    left = open(f"{c}/log", "rb").read()
    say(f"node 2 now reads {len(left)} bytes, of the {len(saved)} that were saved")
    return not left.startswith(saved)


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
