"""The conditions under which a benchmark runs: warm memory, busy cores and slower disks."""
import ctypes
import mmap
import os
import re
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

STEP_BYTES = 32 << 20


def available_gib() -> float:
    return int(re.findall(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[0]) / 2**20


@contextmanager
def warm_memory(gib: float, seconds: float, running: threading.Event) -> Iterator[None]:
    """Touches that much memory, or half of what there is, and frees it evenly once `running` is set.

    A virtual machine's host takes free pages back, and the next touch of one then costs 25 times as much. Pages that
    have just been freed are handed out first, so the benchmark pays about what it would on a real machine."""
    steps = int(min(gib, available_gib() / 2) * 2**30) // STEP_BYTES
    pieces = [mmap.mmap(-1, STEP_BYTES, flags=mmap.MAP_PRIVATE) for _ in range(steps)]
    ended = threading.Event()

    def touch(piece: mmap.mmap) -> None:
        piece.madvise(mmap.MADV_HUGEPAGE)
        ctypes.memset(ctypes.addressof(ctypes.c_char.from_buffer(piece)), 1, STEP_BYTES)

    def free_evenly() -> None:
        running.wait()
        for piece in pieces:
            piece.close()
            ended.wait(seconds / steps)

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(touch, pieces))
        pool.submit(free_evenly)
        try:
            yield
        finally:
            ended.set()
            running.set()


@contextmanager
def busy_cores(are_busy: bool) -> Iterator[None]:
    """A spinning loop for each core, as if the machine were rendering."""
    cores = os.sched_getaffinity(0) if are_busy else set()
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in cores]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


def compile_c(source: str, program: str, *flags: str) -> None:
    subprocess.run(["cc", *flags, "-O", "-w", "-o", program, Path(__file__).with_name(source)], check=True)


def slow_disk_environment(directory: str) -> dict[str, str]:
    """Nodes that start with it obey `set_disk_speed`. The library is built in the directory."""
    library = f"{directory}/slow-disk.so"
    compile_c("slow-disk.c", library, "-shared", "-fPIC")
    return {"LD_PRELOAD": library}


def set_disk_speed(site: Path, sync_ms: float, mb_s: float) -> None:
    for node in site.glob("node/*"):
        (node / "disk-speed").write_text(f"{sync_ms} {mb_s}")
