"""A job has closed a copy of a mapped descriptor. Two of its pages are written back just before a `write` of its own
that ends with a page. Their save must not wait until that write is given up as stalled."""

import os
import signal
from pathlib import Path

from common import Cluster, say
from kernel_cases import PAGE, contents, save
from mounts import Program, judge

SIZE, SYNC_FILE_RANGE_WRITE = 6 * PAGE, 2
BEGIN_WRITE_BACKS = f"libc.sync_file_range(file, ctypes.c_int64(0), ctypes.c_int64(0), {SYNC_FILE_RANGE_WRITE})"


def case(cluster: Cluster) -> bool:
    here, there = (f"{mount}/table" for mount in cluster.mounts[:2])
    save(here, bytes(SIZE))
    job, node = Program(), cluster.processes[0].pid
    job(f"libc, file = ctypes.CDLL(None), os.open({here!r}, os.O_RDWR); pages = mmap.mmap(file, {SIZE})")
    job(f"os.close(os.dup(file)); pages[2 * {PAGE}] = pages[4 * {PAGE}] = ord('s'); os.pwrite(file, b'w', 0)")

    os.kill(node, signal.SIGSTOP)
    os.waitpid(node, os.WUNTRACED)
    assert job(BEGIN_WRITE_BACKS) == 0, "the write-backs have not begun"
    job.begin(f"os.pwrite(file, b'w', {PAGE - 1})")
    is_queued = cluster.wait(lambda: "request_wait_answer" in Path(f"/proc/{job.process.pid}/wchan").read_text())
    os.kill(node, signal.SIGCONT)
    assert is_queued, "the write has sent no request"

    written, synced = job.end(), job("os.fsync(file)", 30)
    saved = contents(there, 0, SIZE).replace(b"\0", b"")
    has_stalled = "a write has stalled" in (cluster.home / "0.log").read_text()
    say(f"the write gives {written} and fsync {synced}, the file has {saved!r}, and a stall is {has_stalled}")
    return has_stalled or (written, synced, saved) != (1, None, b"wwss")


judge(case, 3)
