"""N1071: a program has an unsaved store, and a `write` over it is refused for its quota. Nothing fails or is killed.

Afterwards the bytes must be the store's, or `msync` must fail. With `control` the write is to other bytes of that page.
"""

import os
from pathlib import Path

from common import say
from load import job_of, judge, must_run, require, shared_directory
from mounts import IS_CONTROL


def case(cluster):
    here, there, _ = shared_directory(cluster, "show")
    Path(there, "file").write_bytes(b"O" * 40960), os.chmod(f"{there}/file", 0o666)
    job = job_of(1000, f"file = os.open('{here}/file', os.O_RDWR); pages = mmap.mmap(file, 0)")
    Path(there, "large").write_bytes(bytes(4 << 20))
    must_run("larkfs", "quota", "set", here, "1MiB")
    require(cluster.wait(lambda: job("os.pwrite(file, b'O', 0)") == "EDQUOT", 60), "the quota refuses nothing")
    job("len(pages[:])"), job("pages[9000:9005] = b'STORE'")
    written = job(f"os.pwrite(file, b'K' * 100, {9500 if IS_CONTROL else 8950})")
    saved, kept = job("pages.flush() or os.fsync(file)"), Path(there, "file").read_bytes()[9000:9005]
    say(f"the write gave {written}; msync and fsync gave {saved}; the stored bytes are {kept}")
    return saved is None and kept == b"OOOOO"


judge(case, 3)
