"""Twelve programs on four machines write, map, lock and read one file, with no fault. One, on the first machine,
stores to its mapping and gives a part of that to `pwrite`. No program may die or get an error, and the file must have
the last bytes of each. The argument has a letter for each machine, as `Mixed` says."""

import sys
from pathlib import Path

from common import say
from mounts import Program, judge

SECONDS, PAGE = 20, 4096
# Each program has a page of its own, and a second one that only the last role uses.
WORK = """
def work(path, role, at, seconds):
    file, end, count = os.open(path, os.O_RDWR), time.time() + seconds, 0
    view = mmap.mmap(file, 0) if "store" in role else None
    while time.time() < end:
        count += 1
        record = count.to_bytes(8, "big")
        if role == "read":
            os.pread(file, 1 << 20, 0), os.fsync(file)
        elif role == "lock":
            fcntl.lockf(file, fcntl.LOCK_EX, 8, 0), os.pwrite(file, record, at), fcntl.lockf(file, fcntl.LOCK_UN, 8, 0)
        elif role == "write":
            os.pwrite(file, record, at)
        else:
            view[at : at + 8] = record
        if role == "store and write":
            os.pwrite(file, memoryview(view)[at : at + 8], at + 4096)
        time.sleep(0.01)
    view and view.flush(), os.fsync(file)
    return count
"""
ROLES = [
    ["store and write", "write", "lock"],
    ["store", "write", "read"],
    ["lock", "store", "write"],
    ["read", "lock", "write"],
]


def case(cluster):
    jobs = [(Program(), node, role) for node, roles in enumerate(ROLES) for role in roles]
    Path(cluster.mounts[0], "table").write_bytes(bytes(2 * PAGE * len(jobs)))
    for number, (program, node, role) in enumerate(jobs):
        program(WORK), program.begin(f"work('{cluster.mounts[node]}/table', '{role}', {2 * PAGE * number}, {SECONDS})")
    say("rounds of each:", counts := [program.end(SECONDS + 120) for program, _, _ in jobs])
    if not all(isinstance(count, int) for count in counts):
        return True
    table = Path(cluster.mounts[3], "table").read_bytes()
    found = [int.from_bytes(table[at : at + 8], "big") for at in range(0, len(table), PAGE)]
    say("the file has:", found)
    pages = (
        (count * (role != "read"), count * (role == "store and write"))
        for count, (_, _, role) in zip(counts, jobs, strict=True)
    )
    return found != [count for pair in pages for count in pair]


judge(case, sys.argv[1])
