"""A file in many small pieces is truncated, and a snapshot falls meanwhile. Once it is deleted and restored from that
snapshot, `st_blocks` and `larkfs du` count the old pieces too. With `control`, the snapshot falls ten seconds
later."""

import os
import sys
import threading
import time

from common import judge, not_set_up, run, say

PIECE, PIECES = 1024, 60000


def case(cluster):
    mount = cluster.mounts[0]
    os.mkdir(f"{mount}/d")
    with open(path := f"{mount}/d/table", "wb", 0) as file:
        for piece in range(PIECES):
            os.pwrite(file.fileno(), b"o" * PIECE, 2 * piece * PIECE)
    (cut := threading.Thread(target=os.truncate, args=[path, 10000])).start()
    while os.path.getsize(f"{cluster.mounts[1]}/d/table") != 10000:
        pass
    time.sleep(10 if "control" in sys.argv else 0)
    say("the truncation has", "yet to return" if cut.is_alive() else "returned")
    run("larkfs", "snapshot", "take", "s", cluster.mounts[1])
    cut.join(), time.sleep(5)
    before = os.stat(path).st_blocks * 512
    os.unlink(path), time.sleep(6)
    if run("larkfs", "restore", path, "--from", "s")[0] != 0:
        return not_set_up()
    if os.path.getsize(path) == (2 * PIECES - 1) * PIECE:
        say("the snapshot came before the truncation")
        return 2
    time.sleep(5)
    after = os.stat(path).st_blocks * 512
    say(
        "size",
        os.path.getsize(path),
        "; blocks before",
        before,
        "and after",
        after,
        ";",
        run("larkfs", "du", f"{mount}/d")[1],
    )
    say("BROKEN" if after > 100000 else "held")
    return after > 100000


judge(case, 5, "--capacity", "512MiB")
