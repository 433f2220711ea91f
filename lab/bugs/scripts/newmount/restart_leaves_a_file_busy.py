"""Programs run a tool and rewrite a script while their node is restarted. Once all have ended, the tool must be
writable and the script must run. The control leaves the restarts out."""

import shutil
import subprocess
import time
from pathlib import Path

from common import say
from mounts import IS_CONTROL, attempt, judge, restart


def case(cluster):
    tool, script, stop = Path(cluster.mounts[0], "tool"), Path(cluster.mounts[0], "job.sh"), cluster.home / "stop"
    shutil.copy(shutil.which("true"), tool)
    script.write_text("#!/bin/sh\n"), script.chmod(0o755)
    lines = [tool] * 4 + [f": >> {script}"] * 4
    programs = [subprocess.Popen(["sh", "-c", f"while [ ! -e {stop} ]; do {it}; done"]) for it in lines]
    for _ in range(0 if IS_CONTROL else 5):
        time.sleep(0.5), restart(cluster, 0)
    time.sleep(1), stop.touch()
    assert [it.wait() for it in programs] == [0] * len(lines)
    time.sleep(5)

    def look():
        answers = attempt(lambda: open(tool, "r+b").close()), attempt(lambda: subprocess.run([script]).returncode)  # noqa: PLW1510
        say("opening the tool for writing: {}; running the script: {}".format(*answers))
        return answers != (None, 0)

    if is_broken := look():
        say("after a further restart, with no program running:"), restart(cluster, 0), look()
    return is_broken


judge(case, 3)
