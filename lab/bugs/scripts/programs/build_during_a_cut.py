"""W30. A machine is cut off with an unsaved write to `scene`, until `make` has ended on another. That has rightly
used the old bytes. Exits 1 if a `make` after the save keeps its result."""

import os
import select
from pathlib import Path

from common import not_set_up, run, say
from studio import cut_off, folder, judge, start_python, tell

# The first write gets the machine its token, so that it accepts the second during the cut.
JOB = """
import mmap, os, sys
scene = os.open(sys.argv[1], os.O_RDWR)
pages = mmap.mmap(scene, 0)
os.pwrite(scene, pages[:], 0)
print(pages[:].decode()), input()
os.write(scene, b"new")
print("written"), input()
os.close(scene)
"""


def case(cluster):
    here, there, *_ = folder(cluster, "shot")
    Path(there, "scene").write_text("old"), os.chmod(f"{there}/scene", 0o666)
    Path(there, "Makefile").write_text("frame: scene\n\tcp scene frame\n")
    job = start_python(JOB, f"{here}/scene")
    assert job.stdout.readline() == "old\n"
    with cut_off(cluster, 0):
        tell(job)
        if not select.select([job.stdout], [], [], 10)[0]:
            return not_set_up()
        assert job.stdout.readline() == "written\n" and run("make", "-C", there)[0] == 0
    tell(job)
    assert job.wait(120) == 0 and run("make", "-C", there)[0] == 0
    scene, frame = (Path(there, name).read_text() for name in ("scene", "frame"))
    say(f"the scene is {scene!r}, and the frame {frame!r}")
    return frame != "new"


judge(case)
