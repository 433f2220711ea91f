"""No fault. A job maps its output, closes the descriptor, stores and exits. Another machine reads the file once the job has ended with status 0.
Meanwhile a monitor reads a file of the job in `/proc`, as `top` and a farm's agent do.

    [FILE]    `smaps_rollup`, `status`, `stat` and so on, or the control `none`

Exits 1 if the other machine has read old bytes, 0 if not.
"""
import contextlib, ctypes, mmap, os, signal, sys, time
from pathlib import Path
from common import judge, say

libc, Long = ctypes.CDLL(None), ctypes.c_long
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [Long] * 6
LOOKED_AT, SIZE, JOBS = (sys.argv + ["smaps_rollup"])[1], 1 << 20, 100


def fork(action):
    if not (child := os.fork()):
        action()
        os._exit(0)
    return child


def job(path):
    file = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, SIZE)
    address = libc.mmap(0, SIZE, 3, 1, file, 0)
    os.close(file)
    ctypes.memset(address, 1, SIZE)


def monitor(process):
    while LOOKED_AT != "none":
        with contextlib.suppress(OSError):
            Path(f"/proc/{process.value}/{LOOKED_AT}").read_bytes()


def case(cluster):
    process, wrong = ctypes.c_int.from_buffer(mmap.mmap(-1, 4)), 0
    watcher = fork(lambda: monitor(process))
    for number in range(JOBS):
        process.value = fork(lambda: job(f"{cluster.mounts[0]}/{number}"))
        assert os.waitpid(process.value, 0)[1] == 0
        wrong += 0 in Path(f"{cluster.mounts[1]}/{number}").read_bytes()
    os.kill(watcher, signal.SIGKILL)
    say(f"{LOOKED_AT}: after {wrong} of {JOBS} jobs, another machine read zeroes for what the job had stored")
    return wrong > 0


judge(case, 3, "--capacity", "1GiB")
