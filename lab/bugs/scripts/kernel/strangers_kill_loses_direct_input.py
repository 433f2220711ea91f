"""A job reads from a local disk with O_DIRECT into a mapping of a larkfs file, and syncs it. Meanwhile unrelated
programs on its machine are killed. No node fails, and nobody else uses the file. `control` lets them end in peace.
With `written`, the job has also written a byte through the descriptor that it maps. With `fresh`, each round has a new
file, whose pages are filled during the read. With `remote`, the input is on another machine's mount."""
import mmap
import os
import sys
import time

from common import say
from kernel_cases import MIB, contents, save
from mounts import judge
from strangers import keep_killing_strangers

HAS_WRITTEN = "written" in sys.argv
SIZE, SECONDS = 4 * MIB, 15 if HAS_WRITTEN else 8


def map_whole(path):
    file = os.open(path, os.O_RDWR | os.O_CREAT)
    os.fstat(file).st_size or os.ftruncate(file, SIZE)
    HAS_WRITTEN and os.write(file, b".")
    pages = mmap.mmap(file, SIZE)
    os.close(file)
    return pages


def case(cluster):
    here, there = (f"{it}/frames" for it in cluster.mounts[:2])
    keep_killing_strangers(cluster.mounts[0], 0.05)
    frames = f"{cluster.mounts[2] if 'remote' in sys.argv else cluster.home}/input"
    save(frames, b"".join(bytes([it]) * SIZE for it in b"ab"))
    save(here, b"." * SIZE)
    source, pages = os.open(frames, os.O_RDONLY | os.O_DIRECT), map_whole(here)
    end, rounds = time.time() + SECONDS, 0
    while time.time() < end:
        rounds += 1
        if "fresh" in sys.argv:
            pages.close()
            os.unlink(here)
            pages = map_whole(here)
        assert os.preadv(source, [pages], rounds % 2 * SIZE) == SIZE
        try:
            pages.flush()
        except OSError as error:
            say(f"round {rounds}: msync gives", error)
            return True
        if missing := SIZE - pages[:].count(b"ab"[rounds % 2]):
            elsewhere = SIZE - contents(there, 0, SIZE).count(b"ab"[rounds % 2])
            say(f"round {rounds}: read and msync succeeded; {missing} bytes are old here, {elsewhere} elsewhere")
            return True
    say(rounds, "rounds were right, with", cluster.meters(0).get("mount_purges_total", 0), "purges")
    return False


judge(case, 3)
