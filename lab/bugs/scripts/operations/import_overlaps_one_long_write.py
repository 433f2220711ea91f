"""One `write` to a file of the source begins before an import, and ends after it. Linux sets the times at its start.
The file is then closed, and the import is run again. With `control`, the `write` ends before the first import.

Exits 1 if the second import gives 0, and the copy differs.
"""

import os
import signal
import subprocess
import threading
from pathlib import Path

from common import Cluster, run, say
from copies import differ, keep_ledgers_apart
from history_tools import MIB, give_up, shell
from mounts import IS_CONTROL, Program, judge


def case(cluster: Cluster) -> bool:
    home, dest = cluster.home, Path(cluster.mounts[0], "show")
    shell("mkdir server far slow; mount -t tmpfs server server", home)
    cluster.volumes.append(home / "server")
    (cache := home / "server/cache").write_bytes(b"o" * MIB), (home / "far/next").write_bytes(b"n" * MIB)
    # The new bytes come from a mapped file whose server is slow. A throttled disk draws a `write` out as well.
    server = subprocess.Popen(["bindfs", "-f", home / "far", home / "slow"])
    cluster.volumes.append(home / "slow")
    cluster.wait((home / "slow/next").exists, 10) or give_up("no bindfs")
    writer = Program()
    writer(f"new = mmap.mmap(os.open('{home}/slow/next', 0), 0, prot=mmap.PROT_READ)")
    writer("new.madvise(mmap.MADV_RANDOM); first = new[: 1 << 19]")
    server.send_signal(signal.SIGCONT if IS_CONTROL else signal.SIGSTOP)
    writer.begin(f"file = os.open('{cache}', os.O_WRONLY); os.write(file, new); os.close(file)")
    cluster.wait(lambda: cache.read_bytes()[:1] == b"n", 10) or give_up("the write has not begun")
    IS_CONTROL and writer.end()
    # An import may wait for the `write`, so the server goes on by itself.
    (resume := threading.Timer(5, os.kill, [server.pid, signal.SIGCONT])).start()
    say("the first import gives", run("larkfs", "import", home / "server", dest))
    resume.join()
    IS_CONTROL or writer.end()
    say("the second gives", said := run("larkfs", "import", home / "server", dest))
    return said[0] == 0 and differ(home / "server", dest)


keep_ledgers_apart()
judge(case, 3)
