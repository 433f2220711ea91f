"""A job is killed while its cached `write` is queued, and Linux takes that back. Another program maps the page.

| Argument | What must hold afterwards |
|---|---|
| `bytes` | The mapping shows what the file has. |
| `store` | A later store survives a `read`. That shows only before Linux 7.3. |
| `witness` | The killed bytes do not pass for direct input, which would fail the file when another machine writes it. |
| `first` | With the first two: it is the file's first write, and the job closes the file as it dies. |
| `exit` | With `first`: the writer is a thread, and dies since its program exits. |
| `copy` | An earlier store survives a `sendfile` that the node hears of first. That shows only before Linux 7.3. |
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

from common import Cluster, say
from kernel_cases import PAGE, contents, save
from mounts import Program, judge

KILLED_AT, TRIES_MAX = 2048, 20
# The job shares its parent's descriptors and has no mapping, so its death writes no page back.
CLONE = f"ctypes.PyDLL(None).syscall({ {'x86_64': 56, 'aarch64': 220}[os.uname().machine] }, 0x400 | 17, 0, 0, 0, 0)"
EXITS = "exit" in sys.argv
IN_THREAD = (
    "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]), "
    "threading.Thread(target=lambda: {}).start(), signal.sigwait([signal.SIGUSR1])"
)


def is_in_pwrite(thread: Path) -> bool:
    return (thread / "syscall").read_text().split()[0] == {"x86_64": "18", "aarch64": "68"}[os.uname().machine]


def is_alive(thread: Path) -> bool:
    """A thread has no memory once it has left its last call for good."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return "VmSize" in (thread / "status").read_text()
    return False


def await_sleep(process: int) -> None:
    while Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[0] == "R":
        time.sleep(0.001)


def kill_a_write(cluster: Cluster, owner: Program, writer: Program, copier: Program) -> bool:
    """False if Linux has made the write wait before it got to the page, as beside one of the node's own calls."""
    node = cluster.processes[0].pid
    assert "first" in sys.argv or writer("os.pwrite(file, b'w', 4096)") == 1, "a plain write has failed"
    if "copy" in sys.argv:
        owner("pages[0] = ord('S')")
    owner("pages[0]")
    os.kill(node, signal.SIGSTOP)
    os.waitpid(node, os.WUNTRACED)
    start = "os.fork()" if "first" in sys.argv else CLONE
    write = f"os.pwrite(file, b'k', {KILLED_AT})"
    job = writer(f"{start} or ({IN_THREAD.format(write) if EXITS else write}, os._exit(0))")
    threads = Path(f"/proc/{job}/task")
    if EXITS:
        assert cluster.wait(lambda: any(map(is_in_pwrite, threads.iterdir()))), "the writer has not begun"
    await_sleep(job)
    is_in_page = owner(f"pages[{KILLED_AT}]", 0.5)
    os.kill(job, signal.SIGUSR1 if EXITS else signal.SIGKILL)
    if is_in_page == ord("k") and EXITS:
        assert cluster.wait(lambda: not any(map(is_alive, threads.iterdir()))), "the writer has not died"
    elif is_in_page == ord("k"):
        writer(f"os.waitpid({job}, 0)")
    if "copy" in sys.argv:
        copier.begin("os.sendfile(sink, file, 0, 1)")
        copied = copier.end(0.2)
    os.kill(node, signal.SIGCONT)
    if is_in_page == "waits":
        owner.end()
    if EXITS:
        writer(f"os.waitpid({job}, 0)")
    if "copy" in sys.argv:
        say("the copy gives", copier.end() if copied == "waits" else copied)
    return is_in_page == ord("k")


def case(cluster: Cluster) -> bool:
    here, there = (f"{mount}/table" for mount in cluster.mounts[:2])
    save(there, b"o" * 2 * PAGE)
    owner, writer, copier = Program(), Program(), Program()
    writer(f"import signal, threading; file = os.open({here!r}, os.O_RDWR)")
    copier(f"file, sink = os.open({here!r}, os.O_RDONLY), os.open(os.devnull, os.O_WRONLY)")
    owner(f"file = os.open({here!r}, os.O_RDWR); pages = mmap.mmap(file, {PAGE}); pages[1] = 1; pages.flush()")
    assert any(kill_a_write(cluster, owner, writer, copier) for _ in range(TRIES_MAX)), "no write has got to the page"
    if "store" in sys.argv:
        owner("pages[0] = ord('S')")
    if "witness" in sys.argv:
        save(there, b"x", PAGE + 1)
        owner(f"os.pwrite(file, b'S', {PAGE + 2})")
    owner("os.pread(file, 1, 0)")
    synced, mapped, saved = owner("os.fsync(file)"), owner("pages[:]"), contents(there)
    say("fsync gives", synced, "and the file has", saved[:1], saved[KILLED_AT:][:1])
    is_store_lost = not {"store", "copy"}.isdisjoint(sys.argv) and saved[:1] != b"S"
    return synced is not None or mapped != saved or is_store_lost


judge(case, 3)
