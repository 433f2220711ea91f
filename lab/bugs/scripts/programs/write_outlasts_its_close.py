"""write_outlasts_its_close.py [exits] [control] [read]: one thread of a job closes a file while another is in a long `pwrite` to it.
The job is killed once both calls have returned, or with `exits` it exits. When it has ended, another machine saves the file
again in place. With `control`, the `close` comes after the write. There is no other fault.

Exit 1 if the job's bytes land on that save, or with `read` if the other machine cannot read them once the job has ended.
Needs root, and `larkfs` on PATH."""
from common import *

SIZE, TURNS = 48 << 20, 5
JOB = f"""
import os, sys, threading, time
file, data = os.open(sys.argv[1], os.O_WRONLY), b"j" * {SIZE}
writer = threading.Thread(target=os.pwrite, args=(file, data, 0))
writer.start()
writer.join(None if "control" in sys.argv else 0.002)
os.close(file)
writer.join()
os._exit(0) if "exits" in sys.argv else os.kill(os.getpid(), 9)
"""


def case(cluster):
    landed = 0
    for turn in range(TURNS):
        first, second = (Path(mount, f"frame{turn}") for mount in cluster.mounts[1:])
        second.touch()
        run(sys.executable, "-c", JOB, first, *sys.argv[1:])
        if "read" in sys.argv and (size := second.stat().st_size) < SIZE:
            say(f"the job has ended, and another machine sees {size} of its {SIZE} bytes")
            return 1
        with open(second, "r+b", 0) as file:
            os.pwrite(file.fileno(), b"s" * 4096, SIZE - 4096)
            os.fsync(file.fileno())
        # This has the job's machine save whatever it still has.
        with open(first, "rb") as file:
            os.fsync(file.fileno())
        landed += second.read_bytes()[-4096:] != b"s" * 4096
        second.unlink()
    say(f"the job's bytes landed on {landed} of {TURNS} later saves")
    return landed > 0


judge(case, 3, "--capacity", "1GiB")
