"""Node 0 is paused just after it has answered a write that lengthens a file, and node 1 truncates that file.

Meanwhile one reader asks for a page far past the end, and another for the last page. The writer's next call waits for the
first of those. Exits 1 if these calls do not end once the node is back, or if a reader gets bytes that nobody wrote.

    [SECONDS]    how long to wait for them
"""
import contextlib, os, signal, sys, threading, time
from pathlib import Path
from common import judge, say

SIZE, LAST_PAGE, FAR = 6000, 4096, 16384
PATIENCE = float(sys.argv[1]) if sys.argv[1:] else 300


def case(c):
    Path(c.mounts[1], "file").write_bytes(b"a" * SIZE)
    readers = {offset: os.open(f"{c.mounts[0]}/file", os.O_RDONLY) for offset in (FAR, LAST_PAGE)}
    writer = os.open(f"{c.mounts[0]}/file", os.O_WRONLY | os.O_DSYNC)
    paused, may_write, found = threading.Event(), threading.Event(), {}

    def write():
        with contextlib.suppress(OSError):
            os.pwrite(writer, b"a" * 3000, SIZE)
        c.processes[0].send_signal(signal.SIGSTOP), paused.set()
        may_write.wait()
        with contextlib.suppress(OSError):
            os.pwrite(writer, b"b", FAR)

    def read(offset):
        out = os.memfd_create("out")
        with contextlib.suppress(OSError):
            found[offset] = os.pread(out, os.sendfile(out, readers[offset], offset, 1000), 0)

    def start(role, *arguments):
        (thread := threading.Thread(target=role, args=arguments, daemon=True)).start()
        time.sleep(0.3)
        return thread

    threads = [start(write)]
    paused.wait()
    # This waits for the end of node 0's lease, by when its guard has inflated the file.
    os.truncate(f"{c.mounts[1]}/file", SIZE)
    threads += [start(read, offset) for offset in readers]
    may_write.set(), time.sleep(0.3)
    c.processes[0].send_signal(signal.SIGCONT)
    began = time.monotonic()
    [thread.join(max(0, began + PATIENCE - time.monotonic())) for thread in threads]
    waiting = sum(thread.is_alive() for thread in threads)
    is_wrong = found.get(FAR, b"") not in (b"", b"b") or found.get(LAST_PAGE, b"a" * 1000) != b"a" * 1000
    say(f"{waiting} calls are waiting after {time.monotonic() - began:.1f} s, and the readers got {[len(it) for it in found.values()]} bytes")
    return waiting > 0 or is_wrong


judge(case, 3, "--capacity", "128MiB")
