"""busy_read.py: programs on four machines keep updating 8-byte records of one table of 1,000 KiB, and fsync after each
2,000. A fifth machine reads the table in one call. There is no fault.

Exit 1 if that read has not ended after 60 s. Needs root, and `larkfs` on PATH."""
import sys, tempfile
from common import *

SIZE, LIMIT = 1000 << 10, 60
WRITER = f"""
import os, random, sys
file = os.open(sys.argv[1], os.O_WRONLY)
while True:
    for _ in range(2000):
        os.pwrite(file, b"12345678", random.randrange({SIZE} // 8) * 8)
    os.fsync(file)
"""


def main(cluster):
    cluster.up()
    Path(cluster.mounts[0], "table").write_bytes(bytes(SIZE))

    def read():
        began = time.time()
        outcome = run("dd", f"if={cluster.mounts[5]}/table", "of=/dev/null", f"bs={SIZE}", "count=1", limit=LIMIT)[0]
        return None if outcome is None else round(time.time() - began, 1)

    writers = [subprocess.Popen([sys.executable, "-c", WRITER, f"{mount}/table"]) for mount in cluster.mounts[1:5]]
    try:
        time.sleep(10)
        busy = read()
        assert all(writer.poll() is None for writer in writers)
    finally:
        for writer in writers:
            writer.kill()
            writer.wait()
    say("the read, with the writers stopped:", read(), "s")
    say("the read, amid the writers:", f"still waiting after {LIMIT}" if busy is None else busy, "s")
    return int(busy is None)


try:
    with tempfile.TemporaryDirectory() as top, Cluster(shutil.which("larkfs"), f"{top}/c", 6, "--capacity", "256MiB") as cluster:
        code = main(cluster)
except AssertionError:
    code = 2
sys.exit(code)
