"""What the cases of `backup` and `import` share. They need root, and a mount namespace of their own."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from common import Cluster, children_of, run, say
from history_tools import give_up, shell

# XFS shows root each ACL a second time, and btrfs its own settings.
LISTING = r"""
    find . -type d -printf '%p %m %U %G %T@\n' -o -printf '%p %y %m %U %G %T@ %s %l\n' | sort
    find . -type f -print0 | sort -z | xargs -0r md5sum
    find . ! -type l -print0 | sort -z | xargs -0 getfacl -nE
    find . -print0 | sort -z | xargs -0 getfattr -hd -m '^user\.|^trusted\.[a-z]'
"""

CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += SHIFT;
    return status;
}
"""


def keep_ledgers_apart() -> None:
    """An import keeps them in /var/cache."""
    shell("mount -t tmpfs ledgers /var/cache", "/")


def disk(cluster: Cluster, name: str, kind: str, mount: str = "mount -oloop") -> Path:
    """A new file system on an image."""
    force = "-QF" if kind == "ntfs" else ""
    shell(f"truncate -s 320M {name}.img; mkfs.{kind} -q {force} {name}.img; mkdir {name}", cluster.home)
    shell(f"{mount} {name}.img {name}", cluster.home)
    cluster.volumes.append(cluster.home / name)
    return Path(cluster.home, name)


def view(cluster: Cluster, of: Path, *options: str) -> Path:
    """A directory as a server shows it: as one file system, whose attributes Linux may keep for a while."""
    shell(f"mkdir view; bindfs {' '.join(options)} {of} view", cluster.home)
    cluster.volumes.append(cluster.home / "view")
    return Path(cluster.home, "view")


def listing(top: Path) -> list[str]:
    """All that a copy must keep, as other programs see it, and the names of each file."""
    names: dict[tuple[int, int], list[str]] = {}
    for path in sorted(top.rglob("*")):
        names.setdefault((path.lstat().st_dev, path.lstat().st_ino), []).append(str(path.relative_to(top)))
    return [*shell(LISTING, top).splitlines(), *map(" = ".join, names.values())]


def differ(original: Path, copy: Path) -> bool:
    wanted, found = listing(original), listing(copy)
    if wanted != found:
        say(f"{copy} lacks", sorted({*wanted} - {*found}), "and has", sorted({*found} - {*wanted}))
    return wanted != found


def shifted_clock(cluster: Cluster, seconds: int) -> list[str]:
    """The words before a command whose clock is to be so far ahead."""
    library = cluster.home / "clock.so"
    built = run("cc", "-shared", "-fPIC", f"-DSHIFT={seconds}", "-xc", "-", "-o", library, input=CLOCK)
    if built[0] != 0:
        give_up(built[1])
    return ["env", f"LD_PRELOAD={library}"]


@contextlib.contextmanager
def stopped_at(
    cluster: Cluster, call: str, path: Path | None, *words: str | Path
) -> Iterator["subprocess.Popen[bytes]"]:
    """Runs a command, and holds it after its first such call, on that file if one is named, until the block ends."""
    (trace := cluster.home / "trace").write_text("")
    holding = [f"-o{trace}", *([f"-P{path}"] if path else []), f"-etrace={call}", f"-einject={call}:signal=STOP:when=1"]
    with subprocess.Popen(["strace", "-f", *holding, *words]) as tracer:
        if not cluster.wait(lambda: "stopped by SIGSTOP" in trace.read_text()):
            tracer.kill(), give_up(f"the command has made no {call} on {path}")
        [command] = children_of(tracer.pid)
        try:
            yield tracer
        finally:
            # Each of its threads stops it at its own first call.
            while tracer.poll() is None:
                with contextlib.suppress(ProcessLookupError, subprocess.TimeoutExpired):
                    os.kill(command, signal.SIGCONT)
                    tracer.wait(0.2)
