"""What the scripts in kernel/ share: raw mappings, threads, pauses, and a cluster of three nodes for their cases."""
import ctypes, fcntl, mmap, os, select, shutil, signal, struct, sys, tempfile, threading, time, traceback
import common
from common import say

PAGE, MIB = 4096, 1 << 20
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = libc.memcpy.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.memcpy.argtypes = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


class Map:
    """A shared mapping. Python's own would hold the interpreter's lock during a fault, and close a descriptor at its end."""

    def __init__(self, fd, size, prot=mmap.PROT_READ | mmap.PROT_WRITE, offset=0):
        self.size, self.at = size, libc.mmap(None, size, prot, mmap.MAP_SHARED, fd, offset)
        if self.at == ctypes.c_void_p(-1).value:
            raise OSError(ctypes.get_errno(), "mmap")

    def store(self, offset, data):
        libc.memcpy(self.at + offset, data, len(data))

    def load(self, offset, count):
        into = ctypes.create_string_buffer(count)
        libc.memcpy(into, self.at + offset, count)
        return into.raw

    def sync(self):
        if libc.msync(self.at, self.size, 4):
            raise OSError(ctypes.get_errno(), "msync")

    def unmap(self):
        libc.munmap(self.at, self.size)


def save(path, data, offset=0, flags=0):
    fd = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    try:
        os.pwrite(fd, data, offset), os.fsync(fd)
    finally:
        os.close(fd)


def contents(path, offset=0, count=PAGE):
    with open(path, "rb", buffering=0) as file:
        return os.pread(file.fileno(), count, offset)


def in_background(work):
    """Returns a thread, whose `result` is a list that gets the value or the error."""
    def run():
        try:
            thread.result.append(work())
        except OSError as error:
            thread.result.append(error)
    thread = threading.Thread(target=run, daemon=True)
    thread.result = []
    thread.start()
    return thread


def in_child(work):
    if (child := os.fork()) == 0:
        try:
            work()
        finally:
            os._exit(0)
    return child


def signaller(cluster):
    """A cure may hold this process while its node is paused. So another process ends any pause after 20 seconds."""
    def resume():
        os.close(tell)
        while told := os.read(hear, 8):
            if not select.select([hear], [], [], 20)[0] and (paused := struct.unpack("Q", told)[0]):
                os.kill(paused, signal.SIGCONT)

    def send(index, number):
        pid = cluster.processes[index].pid
        os.write(tell, struct.pack("Q", pid if number == signal.SIGSTOP else 0)), os.kill(pid, number)
    hear, tell = os.pipe()
    in_child(resume)
    return send


def main(cases, options=(), limit=170):
    """Each case returns (whether the bug showed, what it saw). Name cases on the command line to run only those."""
    chosen = [case for case in cases if case.__name__ in sys.argv[1:] or not sys.argv[1:]]
    if unknown := set(sys.argv[1:]) - {case.__name__ for case in cases}:
        raise LookupError(f"there is no such case: {unknown}")
    home, lines, status = tempfile.mkdtemp(), [], 0
    try:
        with common.Cluster(shutil.which("larkfs"), f"{home}/cluster", 3, "--capacity", "1GiB", *options) as cluster:
            cluster.up()
            cluster.signal = signaller(cluster)
            timer = threading.Timer(limit, lambda: [it.kill() for it in cluster.processes.values()])
            timer.daemon = True
            timer.start()
            for case in chosen:
                cluster.wait(lambda: all(cluster.status(it)["nodes_up"] == 3 for it in range(3)), 30)
                try:
                    shows, seen = case(cluster, *(f"{mount}/{case.__name__}" for mount in cluster.mounts))
                except OSError as error:
                    if error.strerror not in ("mmap", "msync"):
                        raise
                    shows, seen = False, f"{error.strerror} failed with errno {error.errno}, which is honest"
                lines.append(f"{'BUG ' if shows else 'fine'} {case.__name__}: {seen}")
                say(lines[-1])
                status |= bool(shows)
    except Exception as error:
        lines += [*traceback.format_tb(error.__traceback__), f"could not set the case up: {error!r}"]
        status = status or 2
    shutil.rmtree(home, ignore_errors=True)
    print("", *lines, sep="\n", flush=True)
    os._exit(status)
