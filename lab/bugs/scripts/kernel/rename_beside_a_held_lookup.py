"""A lookup waits for the kernel to move a directory, and a `rename` into that lookup's directory keeps it from doing so.

Exits 1 if the two wait for each other for seconds after the slow `rename` that began it has ended.
"""
import os, signal, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from common import judge, say


def case(cluster):
    a, b, c = map(Path, cluster.mounts[:3])
    for name in "old/shot/take", "new", "tmp", "out", "in":
        (a / name).mkdir(parents=True)
    held = os.open(b / "old/shot/take", os.O_PATH)
    cluster.processes[1].send_signal(signal.SIGSTOP)
    (a / "old/shot").rename(a / "new/shot")
    (a / "old").rename(a / "new/shot/take/old")
    cluster.processes[1].send_signal(signal.SIGCONT)
    assert cluster.wait(lambda: cluster.is_ok(1))
    (b / "tmp/file").touch(), (b / "in/file").touch(), os.listdir(c / "out")
    cluster.processes[2].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        # The first keeps the kernel's lock on all moves until the paused node's lease ends. The second takes it next.
        first = pool.submit(lambda: os.rename(b / "tmp/file", b / "out/file") or time.monotonic())
        time.sleep(0.2)
        second = pool.submit(os.rename, b / "in/file", "file", dst_dir_fd=held)
        os.stat("old", dir_fd=held), second.result()
    took = time.monotonic() - first.result()
    say(f"the calls ended {took:.1f} s after the slow one")
    return took > 3


judge(case, 5, "--capacity", "128MiB")
