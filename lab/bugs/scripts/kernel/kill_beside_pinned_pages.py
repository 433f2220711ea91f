"""A job reads with `O_DIRECT` into a mapping of a file that it has written. While the pages are pinned, an unrelated
program is killed with a request in the queue. The input must arrive. It comes from a mount whose node is paused.

With `same_page` (N874), that request is a write to one of those pages. It shows before Linux 7.3, so 6.1 is emulated.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

from common import Cluster, run, say
from kernel_cases import PAGE, contents, in_child, save
from mounts import Program, judge

SIZE, IS_SAME_PAGE = 16 * PAGE, "same_page" in sys.argv
ROOT = Path(__file__).resolve().parents[4]


def pause(process: int) -> None:
    os.kill(process, signal.SIGSTOP)
    os.waitpid(process, os.WUNTRACED)


def awaits_answer(process: int) -> bool:
    return Path(f"/proc/{process}/wchan").read_text().startswith(("request_wait_answer", "fuse"))


def call_once_woken(mount: str) -> None:
    file = IS_SAME_PAGE and os.open(f"{mount}/frames", os.O_RDWR)
    os.kill(os.getpid(), signal.SIGSTOP)
    os.pwrite(file, b"k", 100) if IS_SAME_PAGE else os.statvfs(mount)


def case(cluster: Cluster) -> bool:
    (here, there, source), (node, _, sources_node) = cluster.mounts, (cluster.processes[it].pid for it in range(3))
    save(f"{source}/input", b"n" * SIZE)
    save(f"{here}/frames", b"o" * SIZE)
    stranger = in_child(lambda: call_once_woken(here))
    os.waitpid(stranger, os.WUNTRACED)
    job = Program()
    job(f"file = os.open('{here}/frames', os.O_RDWR); os.write(file, b'o'); pages = mmap.mmap(file, {SIZE})")
    job(f"source = os.open('{source}/input', os.O_RDONLY | os.O_DIRECT)")
    assert job("os.preadv(source, [pages], 0)") == SIZE, "a plain direct read has failed"
    job(f"pages[:] = b'o' * {SIZE}; os.fsync(file); os.fstat(source)")

    pause(sources_node)
    job.begin("os.preadv(source, [pages], 0)")
    assert cluster.wait(lambda: awaits_answer(job.process.pid)), "the read has not begun"
    pause(node)
    os.kill(stranger, signal.SIGCONT)
    assert cluster.wait(lambda: awaits_answer(stranger)), "the stranger has sent no request"
    os.kill(stranger, signal.SIGKILL)
    if IS_SAME_PAGE:
        # Its exit waits for the node, but it has given up its memory by then.
        assert cluster.wait(lambda: "VmSize" not in Path(f"/proc/{stranger}/status").read_text()), "it has not died"
    else:
        os.waitpid(stranger, 0)
    os.kill(node, signal.SIGCONT)
    # A `close` waits for the purge.
    os.close(os.open(f"{here}/frames", os.O_RDWR))
    os.kill(sources_node, signal.SIGCONT)

    read, synced = job.end(), job("os.fsync(file)")
    arrived = contents(f"{there}/frames", 0, SIZE).count(b"n")
    say(f"the read gives {read} and fsync {synced}, and {arrived} bytes have arrived")
    assert cluster.meters(0).get("mount_purges_total"), "there has been no purge"
    return (read, synced, arrived) != (SIZE, None, SIZE)


def emulate() -> int:
    """The guest's status is 1 for its own troubles too, so only its words count."""
    guest = ["env", "-u", "KEEP_LOGS", sys.executable, *sys.argv]
    _, said = run(ROOT / "scripts/on-kernel", "6.1", *guest, limit=360, cwd=ROOT, stdin=subprocess.DEVNULL)
    print(said)
    return 1 if "The promise is BROKEN." in said else 0 if "The promise held." in said else 2


if IS_SAME_PAGE and not os.uname().release.startswith("6.1."):
    sys.exit(emulate())
judge(case, 3)
