"""No fault. A program reads a file into memory that Linux cannot pin, and writes it from there. The ring of a performance counter and a
secret area stand in for the memory of a graphics card. The same calls are made on a local disk, and with ordinary memory.

With `appending`, the file is opened as a log is, and is only written.
Exits 1 if a call has failed only on larkfs, 0 if not, and 2 if this kernel offers no such memory.
"""
import contextlib, ctypes, mmap, os, platform, struct, sys
from pathlib import Path
from common import judge, not_set_up, say

libc = ctypes.CDLL(None)
MEMFD_SECRET, PERF_EVENT_OPEN = 447, {"x86_64": 298}.get(platform.machine(), 241)
IDLE_SOFTWARE_COUNTER = struct.pack("IIQ", 1, 128, 9)


def buffers():
    found = {"ordinary": mmap.mmap(-1, mmap.PAGESIZE)}
    if (secret := libc.syscall(MEMFD_SECRET, 0)) >= 0:
        with contextlib.suppress(OSError):
            os.ftruncate(secret, mmap.PAGESIZE)
            found["secret"] = mmap.mmap(secret, mmap.PAGESIZE)
    if (counter := libc.syscall(PERF_EVENT_OPEN, ctypes.create_string_buffer(IDLE_SOFTWARE_COUNTER, 128), 0, -1, -1, 0)) >= 0:
        with contextlib.suppress(OSError):
            found["ring"] = mmap.mmap(counter, 2 * mmap.PAGESIZE)
    return found


def failures(directory, memory):
    Path(directory, "texture").write_bytes(b"x" * 100)
    flags, calls = (os.O_WRONLY | os.O_APPEND, [os.pwritev]) if "appending" in sys.argv else (os.O_RDWR, [os.preadv, os.pwritev])
    file, failed = os.open(f"{directory}/texture", flags), set()
    for name, buffer in memory.items():
        for call in calls:
            try:
                call(file, [memoryview(buffer)[3000:3100]], 0)
            except OSError as error:
                failed.add(f"{call.__name__} with {name} memory: {error.strerror}")
    os.close(file)
    return failed


def case(cluster):
    if len(memory := buffers()) == 1:
        return not_set_up()
    failed = failures(cluster.mounts[0], memory) - failures(cluster.home, memory)
    say("failed only on larkfs:", sorted(failed))
    return bool(failed)


judge(case, 3)
