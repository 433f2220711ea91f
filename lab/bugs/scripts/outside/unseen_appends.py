"""Two machines append to one log with RWF_APPEND, and sync each record. Their nodes may not look into their programs.

unseen_appends.py [privileged]. With the word, the nodes may. Exits 1 if a saved record is missing, 0 if not, 2 if the case could not be set up.
"""
import os, sys, time
from pathlib import Path
from common import each, judge, not_set_up, say


def case(c):
    if "privileged" not in sys.argv:
        c.binary = c.home / "unprivileged"
        c.binary.write_text('#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace,-dac_read_search larkfs "$@"\n')
        c.binary.chmod(0o755)
        for node in 1, 2:
            c.stop(node), c.start(node, options=["--risk-wrong-answers"])
        if not c.wait(lambda: c.is_mounted(1) and c.is_mounted(2) and c.is_ok()):
            return not_set_up()
    Path(c.mounts[0], "log").touch()

    def append(node):
        saved, end = [], time.time() + 8
        while time.time() < end:
            fd, record = os.open(f"{c.mounts[node]}/log", os.O_WRONLY), b"%d:%08d" % (node, len(saved))
            os.pwritev(fd, [record + b"\n"], 0, os.RWF_APPEND), os.fsync(fd), os.close(fd)
            saved.append(record)
        return saved

    saved = sum(each(append, [1, 2]), [])
    missing = set(saved) - set(Path(c.mounts[0], "log").read_bytes().split())
    say(f"{len(missing)} of {len(saved)} saved records are missing")
    return bool(missing)


judge(case, 5, "--capacity", "256MiB")
