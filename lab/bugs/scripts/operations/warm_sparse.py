"""`larkfs warm` must end on a file of 1 PiB that is nearly all holes, which any user can make.

Exits 1 if it has not ended after 60 s, or has not read its data.
"""
from common import *


def main(cluster):
    path = Path(cluster.mounts[0], "sparse")
    path.touch()
    os.truncate(path, 1 << 50)
    with open(path, "r+b") as file:
        file.seek(1 << 49)
        file.write(os.urandom(1 << 20))
    status, output = run("larkfs", "warm", path, limit=60)
    say("warm is still running after 60 s" if status is None else f"warm ended with status {status}: {output}")
    return status != 0 or " 0 B," in output


judge(main, 3, "--capacity", "256MiB")
