"""N1061: a node is killed and started while a job has unsaved writes to 4,000 files, of which it has locked 2,000.

It shows if another user's save waits for 20 s, the node outgrows its memory, or the job cannot go on in a minute.
With `control` the job has 200 files.
"""

import os

from common import say
from load import ALLOWED_MIB, Bystander, import_files, judge, opener, peak_mib, require
from mounts import IS_CONTROL

FILES, PATIENCE = 200 if IS_CONTROL else 4000, 20


def case(cluster):
    names = import_files(cluster, "caches", FILES)
    bystander, job = Bystander(cluster, 4), opener(cluster.mounts[4], names, os.O_RDWR)
    # The first round gets the tokens, so that the second is over before anything is due to be saved.
    write = "for file in files: os.write(file, b'x')"
    steps = ["for file in files[::2]: fcntl.flock(file, fcntl.LOCK_EX)", write, write]
    require(all(job(it, 150) is None for it in steps), "the job could not write its files")
    bystander.reset()
    cluster.processes[4].kill(), cluster.processes[4].wait(), cluster.start(4)
    has_returned = job("for file in files: os.fstat(file)", 3 * PATIENCE) != "waits"
    lost = (cluster.home / "4.log").read_text().count("writes to a file have failed")
    waited, mib = bystander.longest_wait(), peak_mib(cluster.processes[4])
    say(f"{lost} files lost writes; the job goes on: {has_returned}; another user waited {waited} s; {mib} MiB")
    require(lost >= FILES // 4, "too few files were unsaved")
    return not has_returned or waited > PATIENCE or mib > ALLOWED_MIB


judge(case, 5)
