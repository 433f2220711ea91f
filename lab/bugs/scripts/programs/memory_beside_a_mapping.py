"""A program fills a shared mapping of 128 MiB, while another reads 60 MiB of another file with each call.

The node must stay within its cache, which is 16 MiB, and 300 MiB more. Exits 1 if it does not, and 0 if it does.
"""
import mmap, os
from pathlib import Path
from common import judge, say

MIB, MAPPED_MIB, READ_MIB, ALLOWED_MIB = 1 << 20, 128, 60, 16 + 300


def case(cluster):
    source, target, data = Path(cluster.mounts[0], "source"), Path(cluster.mounts[0], "target"), os.urandom(MIB)
    source.write_bytes(data * READ_MIB)
    file = os.open(target, os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, MAPPED_MIB * MIB)
    if (writer := os.fork()) == 0:
        with mmap.mmap(file, 0) as mapping:
            for _ in range(MAPPED_MIB):
                mapping.write(data)
            mapping.flush()
        os._exit(0)
    while os.waitpid(writer, os.WNOHANG)[0] == 0:
        source.read_bytes()
    most = int(Path(f"/proc/{cluster.processes[0].pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    say(f"the node has had {most} MiB, and may have {ALLOWED_MIB}")
    return most > ALLOWED_MIB


judge(case, 3, "--capacity", "512MiB")
