"""N1042: another machine moves one open file out of a tree that is over its quota, and a second into it.

It shows if the first then gives EDQUOT, or the second does not. With `control`, the job's own machine moves them.
"""

import os
from pathlib import Path

from common import say
from load import must_run, require
from mounts import IS_CONTROL, Program, judge

NAMES = ("show/stays", "show/leaves", "free/comes")


def case(cluster):
    here, there = cluster.mounts[:2]
    os.mkdir(f"{here}/show"), os.mkdir(f"{here}/free")
    job = Program()
    job(f"files = [os.open('{there}/' + it, os.O_WRONLY | os.O_CREAT) for it in {NAMES}]")
    mover = there if IS_CONTROL else here
    os.rename(f"{mover}/show/leaves", f"{mover}/free/leaves"), os.rename(f"{mover}/free/comes", f"{mover}/show/comes")
    Path(here, "show/big").write_bytes(bytes([1]) * (3 << 20))
    must_run("larkfs", "quota", "set", f"{here}/show", "1MiB")
    require(cluster.wait(lambda: job("os.write(files[0], b'x')") == "EDQUOT"), "the quota has stopped nothing")
    outside, inside = (job(f"os.write(files[{it}], b'x')") for it in (1, 2))
    say(f"outside the tree a write gives {outside}, and inside it {inside}")
    return (outside, inside) != (1, "EDQUOT")


judge(case, 3)
