"""Counts where one machine's time goes: its processors, each kind of thread, its links and its disks."""
import contextlib
import os
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

PROCESSOR_STATES = ("user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen")
SECTOR_BYTES = 512


def threads(owner_of: Callable[[list[str]], str]) -> dict[str, tuple[str, int, int]]:
    """By thread's id: its kind, and the nanoseconds for which it has run, and has waited for a processor."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            owner = owner_of((process / "cmdline").read_text(errors="replace").split("\0"))
            for thread in (process / "task").iterdir():
                ran, waited, _ = map(int, (thread / "schedstat").read_text().split())
                name = (thread / "comm").read_text().strip().partition("/")[0].rstrip("-0123456789")
                found[thread.name] = (f"{owner} {name}", ran, waited)
    return found


def totals() -> Counter[str]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counts = Counter({state: int(it) for state, it in zip(PROCESSOR_STATES, ticks, strict=False)})
    # A tunnel's bytes are counted again on the link below it, so take only the one that receives most.
    links = [it for it in Path("/sys/class/net").glob("*/statistics") if it.parent.name != "lo"]
    link = max(links, key=lambda it: int((it / "rx_bytes").read_text()))
    counts.update({way: int((link / f"{way}_bytes").read_text()) for way in ("rx", "tx")})
    for disk in Path("/sys/block").iterdir():
        if (disk / "device").exists():
            stat = list(map(int, (disk / "stat").read_text().split()))
            counts.update(read=stat[2] * SECTOR_BYTES, written=stat[6] * SECTOR_BYTES, disk_busy_ms=stat[9])
    return counts


def measure(seconds: float, owner_of: Callable[[list[str]], str] = lambda _: "other") -> dict[str, object]:
    """Watches for so long. `owner_of` is given a process's arguments, and names the group for its threads."""
    began, threads_before, before = time.monotonic(), threads(owner_of), totals()
    time.sleep(seconds)
    took, threads_after, counts = time.monotonic() - began, threads(owner_of), totals() - before
    by_kind: dict[str, list[float]] = {}
    for number, (kind, ran, waited) in threads_after.items():
        _, ran_before, waited_before = threads_before.get(number, (kind, 0, 0))
        if ran > ran_before:
            sums = by_kind.setdefault(kind, [0, 0])
            sums[0] += (ran - ran_before) / 1e9
            sums[1] += (waited - waited_before) / 1e9
    all_ticks = sum(counts[state] for state in PROCESSOR_STATES)
    return {
        "seconds": took,
        "cores": os.cpu_count(),
        "processors": {state: round(counts[state] / all_ticks, 4) for state in PROCESSOR_STATES},
        "bytes": {way: counts[way] for way in ("rx", "tx", "read", "written")},
        "disk_busy": counts["disk_busy_ms"] / 1e3 / took,
        "ran_and_waited_s": {kind: [round(it, 3) for it in sums] for kind, sums in by_kind.items()},
    }
