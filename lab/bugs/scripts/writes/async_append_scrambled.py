"""One program appends to a file through AIO, one call at a time. Does the file hold the bytes in their order?"""
import ctypes, mmap, os, shutil, signal, struct, sys, tempfile, traceback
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
    a, b = cluster.mounts[:2]
    data, wrong = b"".join(bytes([number]) * (1 << 20) for number in range(8)), 0
    for _ in range(30):
        file = os.open(f"{a}/log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND | os.O_DIRECT)
        assert write_async(file, data, 0) == len(data)
        os.fsync(file)
        os.close(file)
        if (found := open(f"{b}/log", "rb").read()) != data:
            wrong += 1
            if wrong <= 3:
                say("the write and fsync succeeded, and the file's MiBs are in the order", list(found[:: 1 << 20]))
    say(f"{wrong} of 30 files are wrong")
    return wrong > 0


def main():
    """The case runs in a child, so that the cluster is taken down whatever becomes of it."""
    home = tempfile.mkdtemp()
    try:
        with Cluster(shutil.which("larkfs"), f"{home}/cluster", 5, "--capacity", "512MiB") as cluster:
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
