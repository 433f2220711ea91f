"""N726: as a node returns, `copy_file_range` gives `EPERM` for a file that was being written, and has not grown.

About one try in two shows it. With `control` the file is not written.
"""

import time
from pathlib import Path

from common import say
from load import job_of, judge, require
from mounts import IS_CONTROL

SIZE, SECONDS = 6000, 18


def try_once(cluster, path):
    job = job_of(
        0,
        f"source, writer = os.open({path!r}, os.O_RDONLY), os.open({path!r}, os.O_WRONLY)",
        f"copy = os.open('{path}.copy', os.O_RDWR | os.O_CREAT)",
        f"os.pread(source, {SIZE}, 0)",
        *["os.pwrite(writer, b'x', 100)"] * (not IS_CONTROL),
    )
    cluster.stop(0), cluster.start(0)
    require(cluster.wait(lambda: cluster.is_mounted(0), 20), "the node has not started again")
    answer = job(f"os.copy_file_range(source, copy, {SIZE}, 0, 0)")
    job("os._exit(0)")
    return answer


def case(cluster):
    path, answers, end = f"{cluster.mounts[0]}/frames", [], time.monotonic() + SECONDS
    Path(path).write_bytes(bytes(SIZE))
    while time.monotonic() < end and set(answers) <= {SIZE}:
        answers.append(try_once(cluster, path))
    say("copy_file_range gave", answers)
    return set(answers) != {SIZE}


judge(case, 3)
