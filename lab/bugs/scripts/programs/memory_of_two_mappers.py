"""Programs on two machines keep storing to different bytes of each page of one mapped file of 16 MiB. One `sync` sets off the saving.

Each node must stay within its cache, which is 16 MiB, and 300 MiB more. Exits 1 as soon as one does not, and 0 if both do for 10 s.
"""
import subprocess, sys, time
from pathlib import Path
from common import judge, not_set_up, say

MAPPED_MIB, ALLOWED_MIB, SECONDS = 16, 16 + 300, 10
PROGRAM = """
import itertools, mmap, os, sys, time
mapping, own = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0), int(sys.argv[2])
for turn in itertools.count():
    for page in range(0, len(mapping), 4096):
        mapping[page + own] = turn % 251 + 1
    if turn == 0:
        print(flush=True)
    time.sleep(0.01)
"""


def resident_mib(process):
    words = Path(f"/proc/{process.pid}/status").read_text().partition("VmRSS:")[2].split()
    return int(words[0]) >> 10 if words else 0


def case(cluster):
    paths = [Path(mount, "shared") for mount in cluster.mounts]
    paths[0].write_bytes(bytes(MAPPED_MIB << 20))
    programs = [subprocess.Popen([sys.executable, "-c", PROGRAM, paths[index], str(index)], stdout=subprocess.PIPE) for index in (1, 2)]
    if not all(program.stdout.readline() for program in programs):
        return not_set_up()
    programs.append(subprocess.Popen(["sync", paths[2]], stderr=subprocess.DEVNULL))
    for second in range(1, SECONDS + 1):
        time.sleep(1)
        most = max(resident_mib(cluster.processes[index]) for index in (1, 2))
        say(f"after {second} s a node has {most} MiB, and may have {ALLOWED_MIB}")
        if most > ALLOWED_MIB:
            break
    for program in programs:
        program.kill()
    return most > ALLOWED_MIB


judge(case, 3, "--capacity", "1GiB")
